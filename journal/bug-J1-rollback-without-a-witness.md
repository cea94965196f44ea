# A cell on rolled-back disks served without a witness

Status: open

If the whole machines of a cell's replicas and of half of its sites' agents are rolled back to snapshots, and every node that knows more is silent, the cell decides answered IDs anew until one of those is heard.

Found by a reading of the journal, and then shown on real processes by a tester that was a model: with its agents paused, a rolled-back cell served after 2 s.

**Cause.** A starting cell waited only 2 s for witnesses, and witnesses forgot all as they restarted.

**What is fixed.** No copy of the files keeps [the seal](bug-NEW36-copy-in-place-keeps-the-seal.md). Every node [stores what it has seen](bug-OP18-old-disk-beside-an-empty-one.md), so a rollback of the data volumes is found even if every
process has restarted. A starting cell waits with no limit for a node that has run throughout, or for half of its sites to tell what they stored, or for every node at its sites. An answer with no memory no longer
counts towards that half. `WitnessCallTest`, `LostCellIT` and `LostCellTest.aCellThatStartsWholeWaitsForAWitnessAndOneReplicaDoesNot` show it.

**Rerun.** It holds: the cell waits. The case copies files, so the seal is what stops it.

**What is left, and why.** Take two worlds. In one, the machines that answer were rolled back, and a silent node knows more. In the other, the power failed at the moment of the snapshot, and the silent node's machine is dead.
Every disk that can be read and every message is the same in both, for as long as the silence lasts. So a rule either serves in both, or stays down in both for ever. The second would let any one dead machine in the
estate, or a fenced cell, keep every cell down after a restart until an operator accepted a loss that had not happened. I chose the first, so this is a choice, and it stays open.
`WitnessCallTest.aSilentNodeIsAwaitedThoughTheOthersHaveStoredSomething` shows it, as an expected failure. If every machine is rolled back there is no witness, and no fix at all.

**Cost.** After a restart of everything, a cell stays down while most of its sites' agents are. If they have lost their files too, as new pods have, it waits for all of them.
