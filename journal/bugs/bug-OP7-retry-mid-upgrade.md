# Mid-upgrade, the retry of an admitted query got 409

Status: fixed

Found by a tester that was a model. A new agent filled in the tenant, and an agent of 0.1.0 did not.

**Cause.** The two releases read one request differently.

**Fix.** Running beside 0.1.0 is no longer supported, and is refused at both ends. At feature level 0 a node sends nothing to a leader of an earlier release, and answers 503 with the cure. A leader serves a node of an earlier release only at level 1. The release before fills in tenants as this one does.

**Test.** `TopologyTest.aLeaderOfTheFirstReleaseIsAskedNothing`.

**Rerun.** Beside 0.1.0 the upgraded agent admits nothing, so the case cannot be set up. The same steps fail from 0.1.0 to 00a83f6, and hold from 00a83f6 to this release.
