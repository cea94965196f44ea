# A cell on rolled-back disks served without a witness

Status: open

If the whole machines of a cell's replicas and of half of its sites' agents are rolled back to snapshots, and every node that knows more is silent for 30 s, the cell decides answered IDs anew until one of those is heard.

Found by a reading of the journal, and then shown on real processes by a tester that was a model: with its agents paused, a rolled-back cell served after 2 s.

**Cause.** A starting cell waited only 2 s for witnesses, and witnesses forgot all as they restarted.

**What is fixed.** No copy of the files keeps [the seal](bug-NEW36-copy-in-place-keeps-the-seal.md). Every node [stores what it has seen](bug-OP18-old-disk-beside-an-empty-one.md), so a rollback of the data volumes is found even if every
process has restarted. A starting cell waits with no limit for a node that has run throughout, or for half of its sites to tell what they stored, or for every node at its sites. An answer with no memory no longer
counts towards that half. `WitnessCallTest`, `LostCellIT` and `LostCellTest.aCellThatStartsWholeWaitsForAWitnessAndOneReplicaDoesNot` show it.

**What is narrowed.** The silent nodes were still given up after 2 s, so one that was merely slow to start was missed. They now have 30 s, unless a node that has run throughout answers.
`WitnessCallTest.aSlowNodeIsAwaitedIfAllThatAnswerHaveRestarted` shows it.

**Rerun.** The first case holds, but it copies files, so the seal is what stops it. A folder that is moved aside and back keeps its seal, as a snapshot does, and so shows the rest on real processes.

**What was tried.** Two stricter rules were built, and run once each on real processes. In the first two rows, three replicas and two of three agents are rolled back, and the third agent knows more. Times count from the start of the processes.

| case | 2 s, as it was | 30 s, as it is | wait for all of the cell's agents | wait for every node |
| --- | --- | --- | --- | --- |
| The third agent is paused for 20 s. | **decides anew** after 9 s | stops | not run | not run |
| It is paused for 60 s. | not run | **decides anew** after 41 s | stops | not run |
| Nothing is rolled back. All are killed, and one agent stays dead. | serves after 7 s | serves after 34 s | **still down** after 120 s | not run |
| Nothing is rolled back. Another cell is dark, and this one's replicas restart. | not run | serves after 8 s | not run | **still down** after 120 s |

Neither was kept. Each turns an ordinary fault into an outage that only `--accept-data-loss` or the dead machine's return ends, as in [NEW63](bug-NEW63-upgrade-awaits-absent-nodes.md). The first also leaves the bug, since a client may ask through another cell's node.

**No rule can keep both promises.** One is that a cell whose disks went back does not decide an answered ID anew (PR2 and PR58 in this round's list: [the second guarantee](../docs/guarantees.md), taken beyond its assumption about disks). The other is that the rest goes on without a lost site or cell (PR42 and PR49: [the runbook](../docs/runbook.md#a-lost-site)), after a crash too (PR10).
Take any node W outside the cell's replicas, and a moment at which every other machine is snapshotted.

1. In one world, those machines lose power at that moment, and start again. W's machine is dead. By the second promise the cell decides, after some finite time T, an ID q that it has never seen.
2. In the other, they run on, and q is decided differently through W. They are then rolled back, and start at the same date as in the first world. W is cut off for longer than T.

Until T, every disk, clock and message that the cell can read is the same in both. So it decides q in the second world too, which breaks the first promise. Storing each decision at more nodes does not help, since those are rolled back too. Only a
counter that no snapshot holds, in hardware or outside the cluster, could tell the worlds apart, and Tollgate requires none. So a rule can only choose T.
`WitnessCallTest.aSilentNodeIsAwaitedThoughTheOthersHaveStoredSomething` is the second world, as an expected failure. If every machine is rolled back there is no witness, and even an endless wait is no fix.

**Copies from before the upgrade** have no seal to lose, so they count as snapshots. With `cp -a` copies of 00a83f6's folders at two replicas, the third exposed them. With three, an agent did. With three, and every node's sightings deleted, an admitted ID
was decided anew. That is what a cluster of 00a83f6 looks like after its folders were moved, and those must open as they are. The manual said that no copy has a seal, and now names this exception.

**Cost.** After a restart of everything, a cell waits 30 s if any replica or agent is silent, even a retired site's or a fenced cell's. It stays down while most of its sites' agents are. If they have lost their files too, as new pods have, it waits for all of them.
