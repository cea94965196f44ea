# A setting applied mid-upgrade was acknowledged and lost

Status: fixed

Found by a tester that was a model. A leader of 0.1.0 skipped `admission_usd`, and no preview showed it.

**Cause.** The check for level 0 covered only tenants.

**Fix.** No change is [sent to such a leader](bug-OP7-retry-mid-upgrade.md). This release adds no setting to the topology, so none can be lost beside the release before. The preview lists `admission_usd`.

**Test.** `TopologyTest.aLeaderOfTheFirstReleaseIsAskedNothing`. As an upgrade from the release before, waiting for level 2 in place of 1, its case holds.
