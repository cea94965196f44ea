# Replacing a missing replica lost decisions if the waiting one's disk was old

Status: fixed

Found by a tester that was a model, on real processes. One replica came back on an old disk, another was replaced by an empty one, the third had fallen behind, and every node had restarted. The cell served
without the decisions that only the first two had.

**Cause.** An old disk and an empty one make a majority, and only the empty one was seen. Other nodes had seen the cell go further, but forgot that as they restarted.

**Fix.** No copy of the files keeps [the seal](bug-NEW36-copy-in-place-keeps-the-seal.md). For a snapshot of the volume, every node now stores how far it has seen each cell commit, beside its configuration and so
apart from the data. A cell that has an unsealed folder and no leader [waits for witnesses](bug-J1-rollback-without-a-witness.md), and stops if one has seen more.

**What no fix can do.** Suppose that every disk which has heard of a decision is emptied or rolled back: two of the three replicas', and that of each node which passed the answer on or has asked the leader since. Every
byte in the cluster is then as in a second world, in which all nodes stopped at the snapshot and one disk was lost. A cell must go on there, since it promises to survive the loss of a minority. No program can act
differently in the two. The same holds for a decision that a node saw in the last 20 ms before a kill, or the last second before a power loss: the file is written in the background.

| option | why not |
| --- | --- |
| Wait for the override whenever a disk is lost and the others have restarted | It gives up that promise, and teaches operators to override blindly. |
| A `data_dir` for agents | The next `configure` would restart every agent at once. It would also be rolled back with a replica on the same host. |
| Store a sighting before the answer is passed on | An agent's hung disk would then stop its answers. |

**Tests.** `UnsoundFolderTest.norIsASnapshotOfItsVolume`, `SightingsTest`, and `LostCellIT`, which restarts every process. The first was an expected failure that had no witness, which is the case above. It now has one.

**Rerun.** It holds: the cell waits.

**Cost.** Each node writes a small file up to 50 times a second, and syncs it once a second. To found a cell anew on the same hosts, those files must be deleted too.
