# Recovering from an overload, and losses near the peak

## The problem

20 s at ten times a cell's peak leaves three minutes of work with the clients, which retry each second. Those retries competed with new queries, so new ones waited 9 s or more for as long as the clients kept trying.
That backlog cannot be decided in 5 s. So the aim is that **new** queries wait as usual within 5 s, and the old ones get the rest.

## The design

| option | verdict |
| --- | --- |
| Reject old retries | A rejection is a decision, and costs as much as an admission. |
| Clients state each query's age | It helps only our own clients, and a client that says nothing wins. |
| A Bloom filter of refused IDs | A large overload fills it, and then every new query passes for a retry. |
| **A lossy table of fingerprints at each node** | Built. When it overflows, some retries pass for new. |

Behind a long backlog, retries get a window that shrinks once answers slow down, and a `Retry-After` of up to 30 s. Without the latter, merely refusing them takes the nodes' cores.

## What went wrong on the way

- The window's baseline crept up at all times, so that it could follow a leader that moves. It crept up to the queue that the retries themselves made: 236 ms on a path of 20. It now creeps only while the window is at its smallest, and no new query is refused.
- With one place for each ID, a table that was a tenth full lost enough retries to fill the cell. An ID now has eight places.
- At first every retry yielded. After a leader's loss, the p99 wait of the affected queries rose from 1.1 to 1.4 s to 5.7 to 9.0 s. A threshold of 5 s of backlog was still passed at 70% of a warm cell's peak, and so was one of 20 s: see [the regression](#a-regression-after-a-leaders-loss).
- The scenarios twice measured too low a peak: before the compiler was done, and then with so many queries open that nodes answered 429. In the first form, both losses met their 5 s, at a third of the real rate or less.

## The first form, measured

`faults overload`, `busy-leader` and `busy-site` ran side by side on an otherwise idle virtual machine of 32 EPYC cores, each on cores of its own, without and with the change in turn, three times each.
The host was contended in three of the six rounds, and the runs were stopped before their audits.
They were of an earlier form, with a threshold of 5 s and one place for each ID.

| | before | after |
| --- | --- | --- |
| `overload`: new queries' waits are normal after | never within 12 s, in two runs. The third found no peak. | 0, 0.25 and 0.5 s |
| their median wait from 5 s on | 8.9 and 21.6 s | 60, 94 and 123 ms |
| `busy-leader`: normal after | 6.0, 7.0 and 9.25 s | 8.75, 9.0 and 9.5 s |
| `busy-site`: normal after | 5.0 s twice, and never | 9.25 s, 9.5 s and never |

The overload's measured peak was too low in these runs: the cell later decided up to five times as much, and ten times in one. All of the losses' runs without the change were already behind before the loss, which flatters them.

**A loss at 70% of the peak misses its 5 s.** The peak was 15,000 to 20,000 a second, with one core for each replica. At 70%, an outage of T is over after 3.3 T at best, so 5 s allows an outage of 1.5 s at full speed afterwards.
I believe that the rest is the new leader, which has never run a leader's code and must compile it on the same core. I have not shown that.

## A regression after a leader's loss

The second form (0d83e820) made `busy-leader` much worse than having no mechanism, and a leader's loss is the commoner event.

**The cause.** Every refusal counted as more backlog, also that of a query which had been refused a second before. So the estimate grew with the square of an outage's length, and raising its threshold twice had only put that off.
Once retries yielded, they got next to nothing from a cell that was catching up, and were told to stay away for up to 30 s, which is the clients' patience.

**The change narrows the mechanism.** Only first refusals can start it, and they count against the cell's best rate. So new queries must come faster than that rate, which no outage below the peak can bring about. The threshold is 10 s.
The price is that an overload of twice the peak or less never starts it.

`overload` and `busy-leader` ran side by side on 18 and 14 cores of an idle virtual machine (EPYC). There were two sittings, each in turn with a build whose retries never yield. The runs were stopped before their audits.
The host was contended in the first round of the first sitting, and partly in its second. The load follows each run's own peak.

| | 1: never yield | 1: second form | 2: never yield | 2: narrowed |
| --- | --- | --- | --- | --- |
| **`overload`**: peak, thousands a second | 0.6, 7.2, 6.1 | 2.1, 5.9, 4.9 | 2.9, 5.2, 7.1 | 5.2, 6.2, 3.6 |
| waits are normal after, s | over 12 | 0.25, 0.25, 0.5 | over 12 | 1.0, 1.0, 0.75 |
| from 5 s on: p50, s | 4.7, 24.9, 24.5 | 0.13, 0.14, 0.14 | 18.6, 26.5, 29.7 | 0.13, 0.21, 0.17 |
| from 5 s on: p99, s | 12.9, 29.8, 29.8 | 0.4, 1.6, 0.4 | 24.8, 30.7, 32.3 | 0.3, 13.4, 1.0 |
| from 5 s on: unanswered, % | 0, 0, 0.2 | 0 | 0, 4.8, 90.6 | 0, 0.4, 0.3 |
| **`busy-leader`**: peak, thousands a second | 12, 25, 26 | 19, 25, 26 | 26, 27, 24 | 23, 33, 21 |
| waits are normal after, s | over 12 | over 12 | over 12 | over 12 |
| from 5 s on: p50, s | 0.4, 1.4, 1.2 | 3.7, 2.8, 1.4 | 1.8, 0.7, 1.7 | 1.6, 2.7, 1.7 |
| from 5 s on: p99, s | 4.7, 7.5, 7.5 | 28.2, 26.8, 27.0 | 9.2, 8.6, 9.2 | 9.1, 10.5, 8.0 |
| first 5 s: p50, s | 1.8, 2.5, 3.6 | 6.1, 4.8, 2.6 | 3.7, 2.7, 3.7 | 4.8, 6.2, 4.7 |
| first 5 s: p99, s | 9.1, 12.2, 12.4 | 29.1, 28.5, 28.3 | 13.8, 12.9, 14.0 | 13.5, 15.2, 14.0 |
| first 5 s: unanswered, % | 0 | 4.9, 2.0, 1.5 | 0 | 0 |

After a leader's loss, every query is answered again, and the p99 is about that of having no mechanism. Three things are still missed:

- The loss's 5 s, by far. The median wait in its first 5 s is also longer than with no mechanism, and I do not know why.
- `overload` recovers in 1 s, not in 0.25 to 0.5.
- After the overload, two runs left 0.3 and 0.4% of new queries unanswered. From the code, a new query that is refused even once then yields along with the flood's million. The second form had that too, though its runs did not show it.
  The next thing to try is to mark only the IDs that were first refused during the flood.

The narrowed form also ran `overload`, `busy-leader` and `busy-site` once each to their ends, on six cores of a very busy machine, at peaks of 1,100 to 3,800 a second.
The audits of 76,520, 164,712 and 138,131 admissions found no violation. Both losses missed their 5 s there too.
