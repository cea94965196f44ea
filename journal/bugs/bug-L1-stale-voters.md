# A grown cell had two leaders after a crash in a refill

Status: fixed

Found by a tester that was a model. A founder on a disk from before the growth, killed during its refill, came back with the new state and three voters. In a cut of three to two, both sides committed.

**Cause.** Ratis keeps the voters in a file that it writes after our checkpoint, with no sync of the folder and with errors ignored. Its source shows more ways to the same end.

| way | now |
| --- | --- |
| A copied checkpoint is durable before that file is, or a backup takes the file first. | Each checkpoint holds its voters, and the file is written from it at every start. |
| A leader's notice carries its latest voters, which Ratis forgets at an earlier entry. It takes them from a deposed leader too. | The notice gets the checkpoint's voters, or none. |
| A replica could stand between a checkpoint and its voters. | A lock keeps entries and elections out of an install. |
| A new leader drops the old half of a joint configuration at once. This needs no crash. | Voters are added one at a time. |
| The fault has already happened, and the folder is upgraded. | It does not stand while the replica that set its floor knew more voters. |
| `CheckQuorum` counted replicas that do not vote yet. | It counts voters. This has no test. |

Writing Ratis's file first would still be two writes. Putting the voters in the ledger would teach the pure core about Raft. A file in the checkpoint is covered by one rename, and the last release
copies and ignores it. A copy of that release's checkpoint gets the leader's voters, which may be one step ahead. That is argued to be safe, and the model does not cover it.

**Tests.** `VotersTest`, `RatisInternalsTest`, and the model `testing/spin/growth`, with five variants that must break.

**Rerun.** The first case, which images the disk in the middle of the install, now rejoins with five voters, and the small side refuses. In my one run of `VotersTest` on the old code, two of its four cases failed.

The fix was first made in the work that the tag `unreleased` keeps. Its harness of a thousand crash points is not carried over: it needs a C compiler and over half an hour.
