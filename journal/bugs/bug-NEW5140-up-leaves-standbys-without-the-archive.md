# `up --archive` leaves running standbys without the archive, and a restore loses their decisions

Status: fixed

Rank 1: it loses acknowledged decisions. It takes a cluster that `up` runs, a standby that comes to lead, and then the loss of the cell. `status` does report the archive as behind meanwhile.

Found by a tester that was a model, on real processes.

**The promise.** An archive can be added to a running cluster, "whose replicas then restart one at a time" (archive.md, which shows `up --archive`). A restore loses at most the last 10 s, if the archive was up (restore.md).

**Steps.**

1. `up --replicas 3 --standbys 1`. Then `up --archive file:///FOLDER`, which says that the cluster is up.
2. A voter dies, and the standby takes its place. After a restart of the leader, the standby leads.
3. Admit and complete ten queries. Wait 25 s, with the store up.
4. Kill the replicas, and run `cell restore`.

All ten IDs get 410. The cell goes on deciding past its grace of 10 s, since the followers pass theirs on, so nothing bounds the loss. `status` says that "its leader's configuration does not name it", though the standby's file does.

**Cause.** `LocalCluster.useArchive` restarts only nodes whose role is `replica`, so a `standby` runs on with its old settings. Nothing keeps a replica with no archive from leading a cell that has one.

By reading, an interrupted `up --archive` does the same to voters. Run again, it finds the setting stored (`Setup.useArchive` returns false), and restarts nothing. The check that no replica runs while an archive moves also leaves out standbys.

**Fix.** `useArchive` takes every node that keeps a log. Each process carries a hash of its archive in its arguments, and those with another are restarted, so a second run finishes an interrupted one.
A replica without the archive that its log names is unfit to lead, as one with a damaged file is. While it leads it has no grace, and so decides nothing. That also covers a kit's host that missed its steps.

`configure` and the Kubernetes manifests go by a node's configured role, in which a standby is a replica, so they were right. The runbook's `jq` line for a fenced cell left its standbys in the monitoring, and is fixed.

**Cost.** If such a replica wins an election while an archive is being added, the cell's IDs get 503 until it has handed over.

**Tests.** `ArchiveRolloutIT`, and `ArchiveGraceTest.aReplicaThatRunsWithoutTheArchiveDecidesNothingAndHandsTheLeadOn`.
