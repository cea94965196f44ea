# A replica with no checkpoint did not ask the archive whether its disk was old

Status: fixed

`ArchiveTest.aCellWhoseDisksAreBehindItsArchiveServesOnlyAfterAnOverrideAndThenOnANewBranch` failed in one run of ten, before any release. The cell rightly did not serve, but one replica named no obstacle.

**Cause.** Its backup was older than its first checkpoint. It found the archive by the generation in its applied log, and with no leader it applied nothing.

**Fix.** Until then it takes the generation that its folder names.

**Test.** That one meets the case by chance. `aDiskFromBeforeTheFirstCheckpointIsHeldAgainstTheArchiveToo` always does. Its first version gave all three replicas such disks, and passed without the fix, since they elected a leader and applied their logs.
