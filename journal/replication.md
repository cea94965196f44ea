# Replicating the ledger

## The problem

An answer may leave only once its record is synced on a majority. A cell must make 30,000 decisions and 30,000 releases
a second, and decide again within 5 s of losing its leader, with 150 ms round trips, and on a crowded machine.

## Threads

The leader's thread only runs `Leader`. A proposer thread encodes and submits, in order. Ratis's thread applies, and on
the leader it gets the batch as an object, so only followers decode. A writer thread stores the history.

Any doubt about a proposal ends the epoch: the leader resigns, commits a new opening and plans afresh from the ledger.
That one path serves a refused proposal, a lost term and an exception in `Leader`.

## Ratis's settings

| setting | why |
| --- | --- |
| election timeouts of 1 to 1.6 s | A follower checks only once for each timeout, so it can take two to notice. Then come four round trips: pre-vote, vote, Ratis's first entry and the opening. That is 3.8 s at worst, at 150 ms. |
| no commit entries in the log | They add a write for each commit, and guard only against emptied disks, which the restart rule does. |
| no minimum wait between appends | The default adds up to 1 ms to every commit, and the leader already gathers. |
| retries every 200 ms | The default backs off to 5 s, which a restarted replica would wait. |
| no priorities | A candidate waits out its timeout for a dead replica of higher priority, which is just the case that matters. |

## Failover

`ReplicaBenchmark failover 150 N`, from cutting off the leader to the next admission:

| version | runs | median | worst three |
| --- | --- | --- | --- |
| Ratis's elections | 20 | 2.6 s | 3.1, 3.1, 5.0 s |
| crossing pre-votes are settled by rank | 40 | 2.7 s | 3.2, 3.6, 3.9 s |
| [a follower watches the silence itself](failover.md#elections) | 20 | 2.1 s | 2.2, 2.2, 3.4 s |

I took the 5.0 s for a split vote, though I had no log of it. Now a candidate that has just sent pre-votes refuses a
lower-ranked rival's, at most once in 5 s. One outlier in 20 against none in 40 is weak evidence; the change is kept
because it cannot affect safety.

With all 22 processes of the 12-site estate pinned to 2 cores, each cell held one election in start-up and 30 s of load.
Four `kill -9` of a leader there cost 1.9, 1.9, 2.7 and 2.3 s.

The preferred replica gets the lead back after it has kept up for 15 s. At 20 ms round trips, the longest gap between
two answers during that handover was 0.28 s.

## What went wrong

- **A checkpoint sent to a dead follower blocked its appender for 24 s**, so the follower waited that long after it came
  back. Checkpoints now go only to a follower that answers heartbeats.
- **gRPC backs off for up to two minutes** after failed connections, and Ratis resets that only for appends. A failed
  vote request now dials again at once.
- **I first allowed entries of 8 MB and called it enough.** Sixty queries with full labels are more. Ratis would refuse
  the entry and depose the leader, and the retry would do it again. A large batch now goes in pieces of 1 MiB.
- **Ratis lets a leader step down only when it has nothing to log.** Under load, one that could send but not hear kept
  its followers from an election, and the cell decided nothing for the 22 s that the cut was watched. `Abdication` now
  steps down after 2.5 s without a majority.
- **Ratis restarts a follower's timer on each pre-vote that it grants.** So that leader, once deposed, could still keep the others from
  electing anyone, in one cut for over 45 s. `Canvass` sends a pre-vote only to a replica that has answered a survey. My first version
  surveyed in every round, and replicas 900 ms apart then never elected anyone, so an answer now counts for 5 s. Refusing the old leader's
  pre-votes at the followers would not have stopped any other deaf replica. [The figures](fault-tests.md) are from the independent check.
- **Ratis ends the process** when its port is taken, and installs a handler that does so when any thread dies. Both are
  switched off.

## Speed

Three replicas in one process, with no HTTP and a trivial planner, on 32 cores that other work was using. The figures
are for each 10 s after the first.

| offered a second | load average | admitted and released a second | p50 | p99 |
| --- | --- | --- | --- | --- |
| 1,000 | 17 | 1,000 | 3.1, 3.4 ms | 83, 15 ms |
| 1,000 | 125 to 185 | 1,000 | 12 to 33 ms | 76 to 225 ms |
| 1,000, G1 | 62 to 90 | 1,000 | 15, 13, 4.0, 4.0 ms | 313, 1,381, 45, 70 ms |
| 1,000, ZGC, at the same time | 62 to 90 | 1,000 | 10, 10, 3.9, 3.8 ms | 77, 157, 19, 16 ms |
| 30,000 | 17 to 38 | 30,000 | 10 to 14 ms | 88 to 145 ms |
| 30,000 | 80 to 125 | 30,000, but once 26,700 | 6 to 13 ms | 65 ms, but once 869 ms |

At 30,000 a second the three replicas and the driver used 6 cores. In the first 10 s, before the JIT has caught up, a
tenth of that load is refused. An emptied follower caught up on 1.6 million events in 6.4 s, at 20,000 decisions a second.

**The target of a 15 ms p99 at 1,000 a second is not shown.** Part of the tail is the machine: beside the last pair of
runs, a loop that only slept and synced a file had a p99 of 4 to 30 ms. I had put it all down to that, and was wrong.
G1 paused for 9 to 93 ms about twice a second, since some 10 MB a second outlived a young collection across the three
replicas. ZGC's p99 was lower in every interval. Ratis keeps each entry in its log cache and its retry cache, which is
my guess at what survives. The next step is to measure on an idle machine.

## Elections on slow disks

A vote waits for two syncs of the voter's disk. So each election that follows a failed one is given twice as long, up to 16 times the usual 1 to 1.6 s.
A replica that is handed the lead waits 8 times as long from the start. The leader admits nothing meanwhile, and gives up after 1.5 s, or up to 10 s if that replica's disk or link is slow.

A leader also makes way, if others are fit to lead, when its disk has synced nothing for 3 s, when it has applied nothing for 10 s, or while one of its files is
damaged. In the first two cases its `/health` says so, and it does not stand. A follower that is 1,024 entries or 16 MiB ahead of its disk holds the leader's entries back.
