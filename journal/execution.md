# Running the placements

A reservation is a claim about what a query will get. Until workers moved bytes, nothing tested that claim, or showed
what refusing an eighth of the queries buys. [docs/workers.md](../docs/workers.md) says how to run it. The choices
below were made by reasoning unless they give numbers: only one design was built.

## Who calls whom

The plan was for workers to send heartbeats to the agents. But an agent that has just started then cannot tell a dead
worker from one that has not redialled yet. Counting it as alive is a guess, and counting it as dead gives `no_capacity`,
a rejection that stands for ever. So the agent dials. A refused connection settles the matter at once, and until each
worker is settled the agent answers no probe. The roll call also carries the worker's share of the site, so a worker needs
no topology and follows edits to it.

## How long a query should take

A trace's `runs_s` is often below `duration_s` (the median ratio in `ocean` is 0.95, and a tenth are below 0.65), but the
reserved rate is `gb / duration_s`. All three of these cannot hold: every byte crosses, the rate is kept, and the query
ends at `runs_s`.

| give up | why not, or why |
| --- | --- |
| the rate | The query would take bandwidth that was promised to others, which is the very thing under test. |
| some bytes | The links could no longer be checked against the placements, or the shares against the inputs. |
| the end | Chosen, and later [given up for queries with deadlines](spare-sites.md#a-second-try-with-seed-41). A query that crosses a link takes the longer of the two times, on an idle estate as well. |

## One connection for each stream and link

Sharing one connection between two workers would save sockets, but a full link would then hold up streams that never
cross it, and pausing hop by hop can deadlock on a ring. That would have made the estate without admission look worse
than it is. With a connection each, TCP gives the back pressure, closing is cancelling, and the only overhead is one
header. The price is open files: with everything let in, the emulator reached its 20,000 after 143 s of `ocean`, and 236
queries failed in that run. We dropped it, and compare over 120 s.

For the same reason the emulator now reads bulk streams 16 KB at a time, in place of 64 KB. At 1:1,000, each backlogged
stream's turn of 64 KB holds a 10 Gbit/s link for 52 ms, and small streams wait behind all of them.

## Deadlines without agreeing clocks

"Stop in 30 s" is wrong if the order itself is delayed. Each heartbeat carries the worker's clock, and is heard after it
was stamped, so the driver has a lower bound on the offset. It sends deadlines on the worker's own clock, and they can only
err early.

## What failed

The first full run (180 s, no faults) had 5,142 queries on time, 1 late, and 16 that failed with a broken stream. That
met the target of 99%, but nothing should have broken. All 16 failed 5.1 to 6.9 s after their admission, and 5 s is how
long a worker holds a stream whose order has not come. We suspected threads, and then TCP. The cause was the loop that
sends the orders: it called `HashMap.computeIfAbsent` on the map that it was walking. That can resize the table even when
the key is present, which it does at exactly 13 entries, and the walk then skipped workers. The next run had no failures.

## What admission bought

We expected the estate without admission to move more data and finish later. It did put 23% more bytes on the links, but
fewer arrived whole within the run (6.5 GB against 7.6), and 2,197 queries were on time against 3,362, though it ran 518
more. Its median slowdown is only 1.08, and its p99 is 9.1: the harm falls on the queries that cross the long links, which
were offered up to 4.6 times what they carried. It places each query as on an idle estate. A rival that lets all in but spreads
the load would do better, and was not run.

## The demo on two cores

Without workers the demo took 101 to 107 s on two shared cores. One run each, with `taskset`:

| workers | until the traffic starts | in all | CPU | median wait |
| --- | --- | --- | --- | --- |
| a JVM each, at 1:100,000 | 53 s | 115 s | 219 s | 1,716 ms |
| inside the demo's JVM, at 1:10,000 | 42 s | 96 s | 181 s | 427 ms |

A worker's JVM uses 1.5 s of CPU just to start, and then compiles the same code as eleven others. With fewer than 8 cores
the demo therefore hosts its workers, which still use real sockets and the emulated links. Other work shared those cores,
and not equally in the two runs. At 1:100,000 the streams' headers outweighed small outputs, and one link carried 58% more
than its plan, so the scale went down.

## The comparison in full

The first 120 s of the basic `ocean` trace (4,028 queries), on 48 workers at 1:1,000, with the default drain. Each
column is one run on a fresh cluster, on 32 Xeon cores that other work kept at a load average of 50 to 145.

| | Tollgate | everything let in |
| --- | --- | --- |
| queries run | 3,510 | 4,028 |
| finished on time | 3,362 | 2,197 |
| late | 0 | 1,552 |
| not yet due at the end | 148 | 279 |
| `on_time_percent` | 100 | 58.6 |
| slowdown: mean, p50, p99 | 1.01, 1.01, 1.09 | 1.65, 1.08, 9.1 |
| bytes that arrived whole | 7.6 GB | 6.5 GB |
| all links: carried of planned | 12.95 of 13.00 GB | 15.9 of 26.4 GB |
| directed links within 2% of their plan | 42 of 42; the worst is 1.0% short | 11 of 42 |
| `sin>fra`: carried of planned | 140 of 141 MB | 217 of 991 MB |
| `nrt>sjc`: carried of planned | 270 of 271 MB | 441 of 1,526 MB |
| the highest `peak_percent` | 98.0 | 100.5 |

The right column lacks both admission and placement by load, so it shows what the two buy together. Its slowdown is a
lower bound, since overdue queries were stopped. Bytes are counted on delivery, so a late one falls in the next five
seconds, and a full link can read a little above 100%.

The emulator holds two open files for each link that each running stream crosses. With everything let in they pile up,
and passed a limit of 20,000 after 143 s of `ocean`.
