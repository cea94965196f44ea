# W20. A limit for `finance.*` was accepted, and bound nobody

Status: fixed

Found by a tester that was a model.

**Cause.** Names are matched exactly, and any text was accepted as a name.

**Fix.** A new name with the marks of a pattern is refused, and the error points to `parent`, which [does bind](../nested-tenants.md) a department's teams.
A name that is already in force still opens and may stay, since refusing it would block every other edit, such as draining a site.

**Test.** `TenantTreeTest.aNameThatLooksLikeAPatternIsRefused` and `aStoredNameThatLooksLikeAPatternOpensAndBlocksNoChange`.
