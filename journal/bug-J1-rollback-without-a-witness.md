# A cell on rolled-back disks served without a witness

Status: open

If every volume of a cell is rolled back to a snapshot, and half of its sites' agents restart with it while every node that remembers the cell is silent, it decides answered IDs anew until one of those is heard.

Found by a reading of the journal, and then shown on real processes by a tester that was a model: with its agents paused, a rolled-back cell served after 2 s.

**Cause.** A starting cell waited only 2 s for witnesses.

**What is fixed.** A copy of the files has no [seal](bug-OP16-emptied-folder-counts-as-sound.md), so the first case waits for that reason. For snapshots, a cell in which every replica has just started now waits
with no limit, until one node that remembers it has answered, or half of its own sites have, or the operator overrides. `LostCellTest.aCellThatStartsWholeWaitsForAWitnessAndOneReplicaDoesNot` and
`WitnessCallTest` show it. The first case holds, once.

**What is left.** Waiting for every node would close the rest. But after any power failure one dead agent, or the replicas of a fenced cell, would then keep every cell down until an operator accepted a loss
that had not happened. I judged that worse. `WitnessCallTest.aSilentNodeIsAwaitedWhileItIsTheOnlyOneThatMayRemember` shows the gap, as an expected failure. If every node has restarted, no fix is possible in a
sole cell: agents store nothing, so all is as it was at the snapshot.

**Cost.** After a restart of everything, a cell stays down while most of its sites' agents are.
