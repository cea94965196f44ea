# A downgrade broke a sound folder's seal

Status: fixed

Found by a tester that was a model, on real processes. Two replicas went back to the last release, and then all three started together on this one. The cell waited for an override.

**Cause.** After a downgrade a replica dropped its file of starts, its own included. A start that another replica remembered then looked as if it had been on another folder. Emptying `scratch/` passed for a downgrade too.

**Fix.** The file is only marked as outdated, and the replica keeps its own start. A process of the last release is noted as following the start before it, and a folder on which that release has run takes those for its own.
An empty `scratch/` is no longer a sign of a downgrade.

**Not changed.** A replica that is down during another's downgrade, with no other of this release to tell it, does not count the older process until that restarts. It cannot tell it from
[one that was replaced](bug-J3-replaced-process-counted.md), and counting that could lose records. The upgrade page says so. That is from a reading; I did not run it.

**Tests.** `RosterTest`, `DataFolderTest.theStartsOfOtherReplicasOutlastARestartButNotADowngrade`.

**Rerun.** It holds: the cell serves.
