# The peer on etcd

The question was whether cells, loans and a log of our own earn their keep against the obvious design: stateless nodes
that compare and swap on etcd. A weak peer would prove nothing, so it got every trick that we could think of.
The design and the final figures are in [first-release-figures.md](first-release-figures.md).

## Choices

- **Ceilings, not equality.** With one shared counter for each resource, any two batches would conflict. etcd can compare
  values with "less than", so each decider has its own counters and requires only that the others' leave room.
- **Pipelining.** Each transaction requires its predecessor's token. etcd parses calls side by side, so a small
  transaction overtook a large one and failed, at a rate of 4 to 26 for each 100 committed. A pause of 8 microseconds for each
  operation sent brought that to 1 to 3 with one decider.
- **Bundles.** A transaction's records share one value, so a query costs two small puts in all.
- **A wrong guess.** We first forgot an ID as soon as it ended, and let retries run as new attempts. On an overloaded
  machine the client's retries then failed transaction after transaction, and almost nothing was decided for 15 s.
  Retries now join the first attempt, and the last 50,000 ended IDs stay cached.
- **Another.** The history was read one bundle at a time. Over the WAN that is a quorum's round trip for each event, and
  no run longer than a few seconds got through its audit. That spoiled the runs that compared placements.

## Tuning for rate

`bench peak`, one run each, so differences under about 20% mean little. The first column is two clusters at once, on 16
cores each, before the pause above. The second is one cluster on 32 cores.

| deciders | batch | in flight | 16 cores | 32 cores |
| --- | --- | --- | --- | --- |
| 1 | 72, which is etcd's default `--max-txn-ops` of 128 | 16 | 4,063 | |
| 1 | 2,000 | 1 | 9,321 | |
| 1 | 2,000 | 2 | 13,996 | |
| 1 | 2,000 | 4 | 14,229 | |
| 1 | 2,000 | 6 | | 25,027 |
| 1 | 300 | 8 | | 25,275 |
| 1 | 500 | 4 | 14,882 | |
| 1 | 1,000 | 3 | 17,011 | 12,571, with stalls |
| 1 | 8,000 | 2 | 13,877 | |
| 2 | 2,000 | 2 | 14,192 | |
| 3 | 2,000 | 1 | 15,088 | |
| 3 | 2,000 | 2 | 15,425 | |
| 3 | 1,000 | 3 | | 24,318 |
| 6 | 2,000 | 1 | 7,335 | |

Batching and pipelining matter, and more deciders do not. We kept 2,000 and 6, whose p99 was 274 ms against 446 ms for
300 and 8. On the 16 cores Tollgate made 13,699, before its own speed work: **the peer won there**.

## Placing it over the WAN

These are sums of round trips over 4,000 queries of `day`, each read at its nearest copies, and not measurements.

| etcd's leader, with its nearest neighbour | deciders | p50, ms | p99, ms |
| --- | --- | --- | --- |
| fra | fra | 222 | 448 |
| fra | ord, fra, sin | 168 | 452 |
| fra | every site | 164 | 448 |
| ord | ord | 222 | 458 |
| ams | ams | 214 | 463 |

No placement moves the p99 on paper, and [the measurements](first-release-figures.md) agree: regional deciders cut the median
by a quarter and added 15 ms to the p99, and members on three continents added 90 ms. I had expected at least 76.

## A second tuning

The peer gained from the new client, codec, planner and JVM options. In unaudited runs of 30 s, by the last three spells of 5 s:

| deciders | batch | in flight | thousands a second |
| --- | --- | --- | --- |
| 1 | 2,000 | 6 | 24, 27, 28 |
| 1 | 600 | 8 | 28, 27, 25 |
| 3 | 1,000 | 3 | 25, 24, 26 |

The defaults stay. The decider's thread was 59% busy, and three deciders were no faster, so the limit is most likely etcd, and
planning on several threads would not help it.

## Five members, contested and not

The peer now has five members, as a cell has five replicas, and both sync every commit. The aim was three times its rate, and **it is missed**:
the medians give 1.3 times when contested, and 1.7 times when all fit.

| thousands a second | Tollgate | admitted | the peer | admitted |
| --- | --- | --- | --- | --- |
| `contested` | 43.7, 55.6, 52.3 | 89 to 92% | 38.9, 41.7, 40.9 | 79 to 81% |
| `roomy` | 67.7, 65.8, 68.6 | 100% | 40.3, 39.6, 43.7 | 100% |

The systems ran in turn at 07c75926, with the same seeds, on 32 virtual cores that ran nothing else. The host was contended in the first pair of each row.
The command is `BENCH='--warm-up 12 --seconds 5 --no-audit' testing/etcd-peer/compare contested roomy`. Only the peer's first run was audited, and it passed.
So did an earlier run of Tollgate's, which made 46.9 when contested.

- **The peer gained too.** It has the same planner, HTTP front and mesh, and all three have become faster.
- **The warm-up was short.** That probably costs Tollgate more, since five of its JVMs have a replica's code to compile, and etcd has none. A longer one was not tried.
- **Three deciders still lose.** With batches of 1,000 and three in flight they made 29.3 against one decider's 38.8, when contested. About a quarter of their transactions
  met another's ceiling.
- The peer's `cpu_us_each` leaves out etcd and the decider, so it does not compare.

## Halving its p99

Half of the peer's 475 ms is under the links' own 248. To see how near any design could come, we changed the delays in `replay`,
which runs the real decision code. These are waits at the client, over the first 30,000 queries of `day-2`. The changes are in
commit e096048. Only the rows without a star are whole designs; the others are the most that the idea could gain.

| design | p50, ms | p99, ms |
| --- | --- | --- |
| as it is; the running cluster measures 130 and 355 | 128 | 340 |
| six other places for a leader | 128 to 143 | 338 to 406 |
| a cell for each site | 125 | 320 |
| echoes also go to the followers, so a commit costs half a round trip* | 123 | 323 |
| probes start at the entry node, so the trip to the leader is free* | 119 | 307 |
| both* | 109 | 289 |
| a cell for each site, and commits that cost only their sync* | 89 | 257 |

Even the last row, which would lose decisions with a site, misses 237. So we built neither idea. With the first, a follower would
have to judge evidence before it accepts an entry, inside the Raft library. With the second, the entry node does not know the
placement, and the leader could not tell such a probe's age by its own clock. Together they would take at most 15% off the p99.
A cell for each site gained nothing [on the running cluster](cells.md).

## Checks

`DecidersIT` fails as it should when the ceilings are left out (overbooking), and when the IDs' versions are not compared
(an ID decided three times).
