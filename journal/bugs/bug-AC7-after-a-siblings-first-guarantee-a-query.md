# AC7. After a sibling's first guarantee, a query cannot be moved

Status: open

**Found by** a model, on real processes of 0.6.0. Codes such as C1 number the tester's list of the manual's promises.

**Rank 2.** tenants.md (Q13): a query above a limit "may be replaced, but not by a larger one". NEW2002 keeps that, since a query at a failed site has no other way to go on.

**Steps.** `dept` has `max_cores: 100`, and its `batch` holds 80 cores. Give its `dash` 30 guaranteed cores elsewhere, and drain the site. Replace the query by one of 80 cores at an idle site.

**Expected** `admit`. **Got** `over_quota` on `unkept-cores:dept`, not retryable. By hand, a first `max_cores: 70` did the same.

2 of 2 runs, and once by hand. Control (the guarantee is raised from 1 core to 30): admitted.

**Cause.** `Takeovers.withoutTheOld` excuses only what the old lease claims, and that has no claim on a quota that is newer than itself.

**Cure.** Excuse what the old query would claim of the new quota, and leave that out of the new claims, as `Shrink.keptOf` does.
