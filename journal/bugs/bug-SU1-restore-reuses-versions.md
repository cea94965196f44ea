# After a restore, version numbers were used again

Status: fixed

Suspected by a model's reading, and shown by a tester that was a model, on real processes. A file that was saved before the restore passed the check for a stale version, and removed a tenant's cap.
Relays kept the link rates of a lost version (SU2).

**Cause.** Versions went on from the backup's.

**Fix.** Each override already begins a new block of terms. A cell with no standing peer now logs the same topology in a new range of versions, ten billion on, and takes no change until it has. Where other cells stand, they
remember the versions, and a jump would undo those. If every node's memory is lost too, a second restore of one backup gets the same range, so [a random number](bug-NEW2247-second-restore-repeats-versions.md) picks one of 500,000 places to begin in it. Clusters of several cells [now jump too](bug-NEW2240-restore-of-several-cells-reuses-versions.md).

A jump within the cell's own million lost: it would allow only so many restores, and so many changes between two.

The first fix left the jump at a fence in the first range, so after a restore a fence reused numbers. A tester that was a model found that.

**Tests.** `LostCellTest.noVersionOfTheTopologyIsUsedAgainAfterARestore`, `AmendmentTest.versionsJumpAtAFenceAfterARestoreToo`.

**Cost.** Versions have eleven digits after a restore. It needs feature level 4, and [a shorter jump](bug-NEW2250-old-backup-reuses-versions.md) serves until then.
