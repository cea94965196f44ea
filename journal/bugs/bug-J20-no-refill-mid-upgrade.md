# A replica could not refill in the middle of an upgrade from the first release

Status: fixed

Found by a reading of the changelog.

**Cause.** The first release pushes checkpoints through Ratis, and later ones copy them for themselves.

**Fix.** Such an upgrade no longer begins: [the first release is refused](bug-OP14-old-release-process-counted.md) at the first replica, which `roll` stops at. This release and the last share one way to copy.

**Tests.** `RatisInternalsTest.aProcessThatDoesNotNameItselfIsRefused`, `VotersTest.aCopyOfAnEarlierReleasesCheckpointGetsTheLeadersVoters`.

**Rerun.** The refusal was seen on real processes. A refill between this release and the last was not run on real processes.
