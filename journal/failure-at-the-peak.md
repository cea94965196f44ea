# Losing a leader at the peak

At 70% of a cell's highest rate, waits should be normal within 5 s of losing its leader or that leader's site. **A lost site misses this by far, and a killed leader meets it
only sometimes.** No run lost a lease, and every audit passed.

## The measure

`bench leader-loss` and `bench site-loss` find the highest rate with `peak`, unless `--rate` gives what to offer. They send an open loop through the Java client, with leases of 10 s.
Over 2,000 leases are held from before the loss to the end. A lost site's processes are stopped and not killed, since a site without power closes no connection.

Waits are grouped by the quarter of a second in which their query was due. A quarter is slow if its p99 is over twice that from before the loss, and 50 ms over it.
Waits are normal from the first two seconds with no slow quarter, and `later_slow_s` shows a second collapse.

At first two runs reported 0 s. Their cells had fallen behind before the loss, so any wait looked normal. Such a run is now invalid.

## The limit

At 70%, a backlog drains at three sevenths of the speed at which it grew. So an outage of T is over after 3.3 T, and 5 s allows an outage of 1.5 s.
A silent leader is replaced after 1.4 s. That leaves nothing for a cold leader, for the 0.6 s in which it learns that the site is dead, or for retries.

## The runs

32 virtual cores ran the cell and the load, and nothing else. One run of `peak` made 53,081 a second, so 37,156 were offered, after 12 s of warm-up.

| row | build | normal after | longest wait | notes |
| --- | --- | --- | --- | --- |
| `leader-loss` | f92e17cb | 2.2 s | 2.3 s | No later dip. |
| | 07c75926 | 7.1 s | 3.5 s | Slow for 0.5 s more later. The host was contended in this run, the next, or both. |
| | 07c75926 | invalid | 20.4 s | Behind before the loss. |
| `site-loss` | f92e17cb | not in 14 s | 13.3 s | |
| | 86e1c334 | not in 14 s | 15.8 s | With the change below. The host was contended. |
| | 86e1c334, rehearsing five times as long | invalid | 20.0 s | The host was much contended. |

## What was found

**Every call reached the new leader two or three times.** A node's `/health` hangs while its cell has no leader, so after 0.8 s the client gave the node up and moved all its calls,
and then did so again. The first copies filled the leader's queue, and were answered to nobody. The later ones got 429.

A client with 100 calls or more open at a node now only asks whether that node is alive, until 3 s after its last answer. Doing so for every client would slow the escape from a site that is cut off,
and a few calls cost nothing if they are repeated. The price is that a busy client leaves such a site up to 3 s later.

On a busy machine at 15,000 a second, with no rehearsal and one run each, the submits that were moved fell from 30,400 to 4,900, and the longest wait from 12.5 to 6.3 s.
**At 37,156 a second I could see no gain.**

## Left open

- After a site's loss the new leader decides almost nothing for its first 2 s. After a kill it is at full speed within one. So cold code is not the whole cause. It first serves the
  completions and renewals of the outage, and its echoes may come late behind them, but I have not shown that.
- Meanwhile each node's allowance has fallen to 200, since it is a second's worth of recent answers. The backlog then lives in the clients, as retries after 429. Those cost both ends time,
  and a retry has no better chance than a new query, so the slowest waits grow for as long as the backlog lasts.

## A cold backlog, and an overload

`bench backlog --warm-up 0` decided its 5,000 queries in 1.83, 1.28, 1.73 and 1.17 s, which **misses the 1 s**. After 10 s of warm-up it took 0.59 s. All got a decision, but the row retries a 429 and does not count it.

| tried, on the cold cluster | all decided in, s |
| --- | --- |
| A rehearsal five times as long | 3.7 and 3.5, on a contended host |
| No huge pages, and only the quick compiler in the driver | 2.3 |
| Waiting 5 s after `up` | 1.22 |

In the last run, the last of the 27 nodes ended its rehearsal 3.4 s after `up` had returned. So an early backlog shares the cores with them.

`bench overload --warm-up 10 --seconds 8` offered 100,000 a second and got 54,020 decided. The replicas' logs showed no election and no handover.
