# NEW528. One flipped bit in a live lease's segment stopped its replica at every start

Status: fixed

Found by a tester that was a model, on real processes. Nothing was lost, and emptying the folder mended it.

**Cause.** A start checks only the lengths of sealed files. Applying a release reads the lease's admission, and damage there ends the replica. The next start applied the same entry before the scrub had repaired the file.

**Fix.** A read that fails while an entry is applied leaves a mark, and the next start then checks every file. It sets the checkpoint aside, and catches up from the others. A client's read leaves no mark, since the scrub can repair that damage while the replica still votes.

**Test.** `SegmentRepairTest.aReplicaThatMetDamageWhileApplyingChecksAllItsFilesAtItsNextStart` failed before. It writes the mark itself. The tester's script covered the whole path.
