# After a restore, agents reported a topology that was not in force

Status: fixed

Found by a tester that was a model. `topology apply` said that the file was in force, while the restored cell was a version back.

**Cause.** A node took a lower version only if the author of its own was fenced.

**Fix.** The cell that changes the topology has the last word, if it was asked after the node last learned anything.

**Test.** `TopologyTest.aVersionThatWasLostInARestoreIsForgotten`. Its case was run again on real processes, and holds.

**A lead.** An agent that is paused through a restore and the next change has a lost topology of the same number as the one in force. Tried on real processes, it gave no wrong answer: it asks the cell before it calls a site unknown or shows a topology, and the leader judges each query by its own log.
