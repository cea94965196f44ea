# Moving replicas as the runbook says lost decisions

Status: fixed

Found by a tester that was a model, on real processes. A replica moved back to a site where its old folder still lay, and another moved to an empty one. The cell served, and had forgotten an admission.

**Cause.** The old folder had no mark, so it counted as sound.

**Fix.** Each replica stores [the latest start](bug-J3-replaced-process-counted.md) of every other. One that hears of a later start than its folder knows removes [the seal](bug-OP16-emptied-folder-counts-as-sound.md), before anyone counts its answer.
If every replica that knew of the move has lost its disk too, nothing can tell.

**Test.** `UnsoundFolderTest.norIsTheVeryFolderThatTheReplicaHasSinceMovedFrom`.

**Rerun.** It holds, once: the cell waits.
