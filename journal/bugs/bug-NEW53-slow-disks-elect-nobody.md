# A cell on slow disks never elected a leader

Status: fixed

Found by a tester that was a model, on real processes. With about 300 ms for each sync on every replica, a cell went from term to term and stayed down.

**Cause.** A vote cost five syncs: its file, and four folders. A candidate waited 1 to 1.6 s for it, however often that had been too short.

**Fix.**

- A vote, a new term and a new segment sync only the log's own folder. Those above it are synced before the replica takes any part.
- Each election that follows a failed one gets twice the time, up to 16 times, from the candidate and from those who wait for its outcome. A sign of a leader ends that.
- A request for a vote lasts as long as its election. It had a deadline of 3 s.
- A replica does not stand while it stores a vote.

Who gets a vote is unchanged, and a vote is still durable before it is sent.

| option | why not |
| --- | --- |
| Longer timeouts at all times | Every split vote would cost more. |
| Ask again after 3 s, and answer from a remembered vote | It was built, and elected nobody at 1.5 s a sync. It also put a second path to a granted vote beside Ratis's. |

**Test.** `SlowVotesTest` fails without the fix. It needs the doubling. The other three parts have no test of their own, and were run on real processes, with strace delaying every `fsync` and `fdatasync`, on four busy cores.
Without the fix, three replicas with 300 ms admitted nothing in two minutes. With it:

| each sync | replicas | from starting all to an admission | from killing the leader to an admission |
| --- | --- | --- | --- |
| 300 ms | 3 | 50 s | 5.5 s |
| 300 ms | 5 | 41 s | 4.5 s |
| 1.5 s | 3 | 123 s | 32 s |

Much of the first figure is a start's own syncs. A disk that syncs nothing for 3 s still counts as hung.

**Cost.** After two failed elections in a row the next begins later: by 1.1 s at first, and by 17 s at most. The fix sets a private field of Ratis, which [the list for upgrades](../../runtime/replica/src/main/java/dev/tollgate/replica/raft/package-info.java) names.
