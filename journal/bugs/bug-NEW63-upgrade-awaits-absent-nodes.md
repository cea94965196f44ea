# An upgraded cell waited for ever for nodes that were gone

Status: fixed

Found by a tester that was a model, on real processes, and by `StoredClustersIT`. If every node was stopped and started on this release, a cell stayed down when a site had been retired and turned off,
an agent was dead, or a fenced cell's replica had stood at one of its sites. No release had this bug: it came with the fix of [NEW54](bug-NEW54-witnesses-of-founding-sites.md), which went on main without that test's having run.

**Cause.** Earlier releases stored no sightings, so the cell waited for every node at its own sites. And an old folder does not say which those are until its log is applied.

**Fix.** Until the cell reaches feature level 2, one agent's answer is enough, after the others have had their time. From then on, only agents are awaited, and never other cells' replicas.

**Set aside.** Half of the founding sites. That leaves a cell down that has retired most of them.

**Limit.** A rollback to a snapshot from before the upgrade is found at the start only if an agent that answers in time has kept its file. Otherwise it is found when one is heard, as in [J1](bug-J1-rollback-without-a-witness.md).

**Tests.** `StoredClustersIT` failed for 00a83f6's folders without the fix. Also `WitnessCallTest.aCellThatIsNotYetUpgradedWaitsForOneAgent` and `aLostCellsReplicaAtOneOfTheSitesIsNotAwaited`.

**Rerun.** It holds with a retired site, from both earlier releases, and with a dead agent.
