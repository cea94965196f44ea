# W20. A limit for `finance.*` is accepted, and binds nobody

Status: fixed

The topology lists a limit for `finance.*`. It is accepted, and does not bind the tenant `finance.tax`.

**Found by** a tester that was a model.

**Cause.** `TenantLimit` takes any text for a name, and only `*` alone is a pattern.

**Fix.** A new topology, or a change, may not add a name with `*` in it, other than `*` alone. One that is in force may stay, so stored topologies still open.

**Test.** `TenantPatternTest.aNewLimitWhoseNameLooksLikeAPatternIsRefused`.
