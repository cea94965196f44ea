# A setting applied mid-upgrade was acknowledged and lost

Status: fixed

Found by a tester that was a model. A leader of 0.1.0 skipped `admission_usd`, and no preview showed it.

**Cause.** The check for level 0 covered only tenants.

**Fix.** No change is [sent to such a leader](bug-OP7-retry-mid-upgrade.md). This release adds no setting to the topology, so none can be lost beside the release before. The preview lists `admission_usd`.

**Test.** `TopologyTest.aLeaderOfTheFirstReleaseIsAskedNothing`.

**Rerun.** The case upgrades one node at a time from 0.1.0, which is now refused. A copy that waits for the build's own level fails from 0.1.0 to 00a83f6, and holds from 00a83f6 to this release.
