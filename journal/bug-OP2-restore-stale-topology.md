# After a restore, agents reported a topology that was not in force

Status: fixed

Found by a tester that was a model. `topology apply` said that the file was in force, while the restored cell was a version back.

**Cause.** A node took a lower version only if the author of its own was fenced.

**Fix.** The cell that changes the topology has the last word, if it was asked after the node last learned anything.

**Test.** `TopologyTest.aVersionThatWasLostInARestoreIsForgotten`. Its case was run again on real processes, and holds.
