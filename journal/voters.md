# Voters that are as durable as the state

## The problem

A founder of a grown cell, killed during a refill from an old disk, came back with the new state and three voters. In a cut of three to two, both sides committed. Growth had been
argued and tested, but not model-checked, and nothing crashed a replica between two writes.

Ratis 3.3.0 keeps the voters in its log, in a map in memory, and in the file `raft-meta.conf`. Reading its source showed more ways to the same end:

| way | evidence on 00a83f6 | now |
| --- | --- | --- |
| A copied checkpoint is durable before the file is. | The harness and the model | Each checkpoint holds its voters, and the file is written from it at every start. |
| The file's folder is not synced, errors in writing or reading it are ignored, and a backup takes it before the checkpoint. | `VotersTest` puts the old file back: two leaders | The same. |
| A leader's notice carries its latest voters. Ratis forgets them as it appends the entries before them, and falls back on the old disk's. This needs no crash. | Bare Ratis, in `RatisInternalsTest`, and the model. Not shown on a cell. | The notice gets the checkpoint's voters. |
| Ratis takes a notice's voters even from a deposed leader. | The same test | A notice that brings no checkpoint has them removed. |
| Between a checkpoint and its voters, a replica could stand. | Read only | A lock keeps entries and elections out of an install. |
| A deposed leader's entries stay on both sides of a copied checkpoint, with any voters that they name. | `DeposedLeaderTest` finds them on disk | They are dropped, at the install and at a start. |
| **A new leader drops the old half of a joint configuration at once.** It and the two newcomers then commit, while the other two founders elect one of their own. | `VotersTest`: two leaders, with no crash and no old disk | Voters are added one at a time. |
| The fault has already happened, and the folder is upgraded. | `VotersTest` | It does not stand while the replica that set its floor knew more voters, until a new term names them. |

I had trusted joint consensus, and found the last but one only while reading which entry a new leader writes.

## Options

| option | verdict |
| --- | --- |
| Write Ratis's file before the checkpoint | Two writes still, and the voters are then ahead of the log, where Ratis forgets them. |
| Install only a checkpoint that is later than the leader's last change of voters | Each new leader makes one, so a refill would wait for the next checkpoint, 32 MiB later. |
| Put the voters in the ledger | The pure core would have to know of Raft. |
| **A file in the checkpoint** | One rename covers both, and backups, refills and checksums take it along. The last release copies and ignores it. |

These were argued, not measured. A copy of an earlier release's checkpoint gets the leader's voters, which may be a step ahead. I argue that this is safe, since adjacent majorities meet. The model does not cover it.

## The model

`testing/spin/growth/growth.pml` has five replicas, Ratis's handling of joint configurations, old disks, and old files that list three. An election and the restart rule's survey are one step each.

| variant | terms | old disks | states | result |
| --- | --- | --- | --- | --- |
| as built | 3 | 0 | 0.8 million | holds |
| as built | 2 | 2 | 10.2 million | holds |
| the voters follow the checkpoint | 2 | 0 | | breaks |
| the leader's latest voters come with it | 2 | 1 | | breaks |
| from three to five at once | 3 | 0 | | breaks |
| the same, if a new leader kept the joint configuration | 3 | 0 | 0.7 million | holds |
| an old file is trusted | 2 | 1 | | breaks |
| a step waits only for a majority | 2 | 2 | | breaks |

Three terms with an old disk did not finish in the time that I gave it. I expected the leader's latest voters to break with no old disk, and they do not: waiting for every voter keeps them within one step.

## The harness

| how to find the durable steps | verdict |
| --- | --- |
| Hooks in the product | They miss Ratis's and RocksDB's steps, and the first fault lay between ours and Ratis's. |
| Images at every step of one run, each restarted later | Cheap, but a restart elects a leader, whose first entry names the voters and so hides the fault. |
| **A preloaded library, and a fresh cell for each point** | Slow, but the other replicas stay in their term. |

For the same reason, cuts that depose the leader come last. The crashed process is cut off and its disk imaged, rather than killed, since a cell shares one JVM. A power loss is modelled by the least that POSIX
promises. The harness does not tear a write, keep only some of the unsynced changes, or crash twice.

On 00a83f6 it finds the first fault: killed before the sync that follows the checkpoint's rename, the founder and one other decide while cut off. Its planted fault is disks that ignore syncs.

It finds about 1,000 points. At first not all were run. On 32 cores under a load average of 100 to 300, I ran first occurrences first, with the first four cuts of each: 414 passed,
46 were not reached again, and 3 failed. Those three were my own model's fault, which took a checkpoint that was being written as it began for empty. With that mended, they and five like them passed every cut.
A fixed rate of load also swamped growing cells on that machine, so the load now waits for the followers.

All 986 points were run on adaef704, which has the packed history, with `-Dcrash.scenes=. -Dcrash.jobs=10 -Dcrash.cuts=4`, in 37 minutes. **949 passed, none failed, and 37 were not reached again.**
That is four cuts of each, and not every cut. An attempt on d6ff2033 an hour before was stopped after 4 passes and 26 failures, 12 of them with no crash at all. Its 50 replicas shared under two cores at a load average of 400,
and the failures that I read were timeouts with no leader. The second run had seven cores to itself.

Once, with no crash, the fifth replica shut down during a growth, and I had no log of it. My guess is that Ratis's timer fired just after a slow install had made it a non-voter. Elections are now paused
while a replica is being fed, and it has not recurred. Three more changes come from reading alone: the log's folder is synced after a vote and after a floor's term, a new data folder's parent is synced,
and the founder's mark stays until an entry is committed.

## New addresses

Two replicas that came back at new addresses left their cell without a leader for 24 s, because the JDK keeps an answer about a name for 30 s. Nodes now keep one for a second. The setting is the JVM's, so
a node makes it before its first look-up. Resolving through Vert.x would avoid that, but would tie Raft to the mesh's event loops.

With three processes on loopback, the cell was ready 3 s after the moved replicas listened. On 00a83f6 that depends on the age of the kept answer: it took 5 s in my one run, and with the JDK's time
set to an hour there was no leader within a minute. If the two that moved have all the entries, they elect a leader without the third, which hid the fault from my first test.

## A deposed leader that applied its own entries

`faults mix-five --seed 7105`, on a machine with a load average of 270, left a cell refusing to serve: its leader had logged that the cell had gone back in time. Every replica's log was whole, so I took it for a false alarm.
It was not. Two write-offs that this leader proposed later came 92.15 s after terms of epoch 12, though the log held later ones of epoch 13. Its ledger had missed all of that epoch.

That replica had led epoch 12, and held uncommitted entries. Ratis 3.3.0 queues a follower's appends, and lets a heartbeat pass its check against entries that are still in that queue. The heartbeat then raised the commit index
over the old entries, before they were cut off. The replica applied its own, and so never saw epoch 13 open. Other cells noticed. A cluster of one cell would not have, and would have decided IDs twice. Both releases have the fault.

| option | verdict |
| --- | --- |
| Lower a heartbeat's commit index until the log has its entry | It leaves a second hole: the queue takes two leaders' entries at one index for the same. |
| **Turn the queue off, and answer appends in order ourselves** | Chosen. Without the order, a resent entry would be confirmed before it was synced. That part comes from reading, and has no test. |

`RatisInternalsTest` shows the fault in its first round with the queue on.
