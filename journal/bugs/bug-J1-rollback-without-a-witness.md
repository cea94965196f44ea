# A cell on rolled-back disks served without a witness

Status: impossible

If most of a cell's replicas are rolled back to snapshots, and no node that answers at their start has seen a later commit, the cell decides answered IDs anew until one that has is heard.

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

## Why no rule can do it

The argument was checked by a model that did not write it, by reading it against `Recovery`, `Witnesses`, `WitnessCall` and `Sightings`. The check ran no processes. The conclusion held. The first version proved it only
for one silent machine, and understated when the bug shows, so both are restated here.

Two promises are in conflict:

- **Recovery.** After a crash of every node at once, a cell serves again with no operator ([the second guarantee](../../docs/guarantees.md), and the fault test `blackout`). It does so though a [site is lost](../../docs/runbook.md#a-lost-site), or another cell is dark.
- **Detection.** A cell whose disks went back decides no answered ID anew. That is the second guarantee, taken beyond its assumption about disks.

Let S be any set of nodes without which Recovery holds. It may be empty, one site, or all the other cells. Snapshot every machine outside S at one moment.

1. In one world, those machines lose power at that moment, and start again a day later. S is dead. By Recovery, after some finite time T the cell decides an ID q that it has never seen.
2. In the other, they run on, and q is answered differently. They are then rolled back, and start on the same date. S is cut off for longer than T.

Until T, every disk, clock and message that the cell can read is the same in both worlds. So it can do in the second just what it did in the first, which breaks Detection. With S empty there is no witness at all, and no wait helps.

**It cannot be refused instead.** A refusal would have to come in both worlds. With S empty, that means an operator's order after every power failure of the whole estate, which gives up Recovery.

| way out that the check tried | why it fails |
| --- | --- |
| Store each decision at more nodes before it is answered | Those outside S are rolled back with the rest. One inside S would stop every decision when S is lost. It only raises the number of machines that it takes. |
| Treat a long gap in the dates, or a new boot ID, as a rollback | A long outage has both. |
| Have a clean stop leave a mark | A power failure leaves none, and a snapshot of a stopped machine has it. |
| Let clients carry the last commit that they saw | A retry is only an ID and a query, and may come from a process that never got an answer. The first to ask about q need not be one that knows. |
| Wait out the longest lease | That protects capacity, but an ID's decision lasts for ever. |
| A counter that no snapshot holds, in a TPM, a hypervisor or an outside store | This does tell the worlds apart. Tollgate requires none, a restored volume shows none, and an outside store is one more S. |

**What the argument does not show** is that today's waits are the best ones. A rule that awaits more nodes notices more rollbacks, and survives fewer dead machines, as the table above measures. Two cases need no agent to be rolled back:

- One node that has run throughout ends the wait after 2 s, even if it has been cut off from the cell since before the snapshot.
- A node asks how far a cell has come only every 10 s. So the last decisions before the cell stopped may be known only to the nodes that relayed them.

In both, the nodes that answer say just what they would after a plain crash of the replicas, so closing either costs availability in that crash. Neither would remove the bug.

**Tests.** The expected failure in `WitnessCallTest` gave the rule the inputs of the test of a power failure beside it, and wanted the opposite answer. It is now
`aSilentNodeIsAwaitedForTheWholeWaitThoughTheOthersHaveStoredSomething`. `LostCellTest` shows that a witness stops the cell, also if it is heard late.

## What remains true

**Copies from before the upgrade** have no seal to lose, so they count as snapshots. With `cp -a` copies of 00a83f6's folders at two replicas, the third exposed them. With three, an agent did. With three, and every node's sightings deleted, an admitted ID
was decided anew. That is what a cluster of 00a83f6 looks like after its folders were moved, and those must open as they are. The manual said that no copy has a seal, and now names this exception.

**Cost.** After a restart of everything, a cell waits 30 s if any replica or agent is silent, even a retired site's or a fenced cell's. It stays down while most of its sites' agents are. If they have lost their files too, as new pods have, it waits for all of them.

## A second check

Another model read the argument, and agreed that no rule can both notice every rollback and recover by itself from every power failure. It disputed the words "cannot be refused".
Refusing is possible: a cell could wait for every node, or for an operator, after each restart of all its replicas. That would stop the case as it was reported, where a witness lives but is silent,
and would turn a power failure that also kills one machine into an outage that needs an operator. So `impossible` holds only together with recovery that needs no operator, which we chose to keep.
