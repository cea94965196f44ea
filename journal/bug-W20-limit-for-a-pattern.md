# W20. A limit for `finance.*` is accepted, and binds nobody

Status: open

The topology lists a limit for `finance.*`. It is accepted, and does not bind the tenant `finance.tax`.

**Found by** a tester that was a model.

**Cause.** `TenantLimit` takes any text for a name, and only `*` alone is a pattern.

**Right.** The name is refused. No fix was tried.

**Expected failure.** `TenantPatternTest.aNewLimitWhoseNameLooksLikeAPatternIsRefused` reproduces it in a unit test.
