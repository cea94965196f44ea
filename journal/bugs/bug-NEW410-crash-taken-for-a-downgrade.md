# NEW410. A crash during a start was taken for a downgrade

Status: fixed

Found by [the crash-point tests](../crash-points.md). A replica that was killed early in its start forgot, at the next one, which processes of the other replicas were the latest. Until it had heard from another
replica, it could have counted [a replaced process](bug-J3-replaced-process-counted.md). No wrong answer was shown.

**Cause.** Files in `scratch/` without the mark `starts-kept` mean that an earlier release has run on the folder. Each start deleted the mark with the rest, and made it again by way of a draft.
A crash in between left files and no mark.

**Fix.** The mark is never deleted, and is made and synced before any other file there.

**Test.** `CrashPointsTest`, whose sample kills a restarting replica at each first write to such a file.
