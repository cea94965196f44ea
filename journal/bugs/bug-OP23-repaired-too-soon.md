# A damaged checkpoint was called repaired while it was still on the disk

Status: fixed

Found by a tester that was a model, on real processes. In an idle cell a follower logged that the damage was repaired, but a backup still failed on it, and a restart found it again.

**Cause.** The repair only asked for a checkpoint after the next entry.

**Fix.** The replica takes one at once, in place of the damaged one if nothing has been logged since, and counts as damaged until it is saved.

**Test.** `DamageTest.inAnIdleCellTheFolderIsSoundOnceTheDamageIsCalledRepaired`.

**Rerun.** It holds, once.
