# Quiet loans: dead bands, the brink and tours

## The problem

At 300 sites and 100,000 decisions a second, loans, gossip, probes and ticks cost the quietest leader nearly as much as the busiest. Every change of use went to the
owner, and on to 23 borrowers. 18% of queries waited for a loan, and 3% lost one and were planned again, which made nine tenths of the slowest hundredth.
On real machines a message cost about as much as a decision, and the stand-in's busiest leader sent and heard 25,000 a second. The aim was 60 ms a second for the quietest leader.

## How it was measured

```sh
testing/benchmarks/stand-in slow=0 settle=1 seconds=2
```

Times are the thread's CPU, on four cores of a machine that others kept busy. **Unchanged code varied by a third,** so trust the counts. Counts are the busiest cell's, for one second.
The old build is 1fc514e3, and the two ran alternately, three times each. The new one also has other work on the planner and the leader, and its bill is 0.0270 a unit, against 0.0234.
On the old build with only the dead bands, floats, pace and brink added, the bill was 0.0234 and 0.0236. On the new one it is 0.0266 to 0.0278 without any one of the changes below.

| | old | new |
| --- | --- | --- |
| the quietest leader's loans, gossip, probes and ticks, ms | 289, 387, 340 | 63, 61, 69 |
| the busiest's | 390, 514, 442 | 97, 85, 97 |
| gossips heard; their lines; their MB | 1,800; 387,000; 7.1 | 590; 19,500; 0.75 |
| probes sent and echoes heard | 21,200 | 4,500 |
| messages between agents | 10,200 | 11,700 |
| loan records for each decision | 0.55 | 0.21 |
| queries that wait for a loan | 17.5 to 18.0% | 3.5 to 3.9% |
| the worst cell's p99, ms | 415, 413, 403 | 244, 243, 243 |
| the busiest cell's median, ms | 48 | **64** |
| refused value | 7.43, 7.48, 7.42% | 6.36, 6.17, 6.03% |

## Each change by itself

Each row is one run of the new build without that change.

| without | quietest, ms | gossips | lines | loan records | loan waits | worst p99 | refused |
| --- | --- | --- | --- | --- | --- | --- | --- |
| nothing | 73 | 584 | 19,300 | 0.21 | 3.5% | 243 | 5.9% |
| the brink | 92 | 1,525 | 36,100 | 0.40 | 16.1% | 461 | 7.6% |
| dead bands | 123 | 580 | 141,800 | 0.24 | 2.8% | 243 | 6.1% |
| small floats | 84 | 1,388 | 36,300 | 0.54 | 12.0% | 243 | 6.3% |
| the slower pace for what no query awaits | 67 | 814 | 22,900 | 0.21 | 3.0% | 243 | 6.2% |
| tours | 63 | 587 | 19,700 | 0.21 | 3.4% | 242 | 6.4% |

- **Tours** gain messages and not the thread's time: without them there are 21,100 probes and echoes, and the median is 47 ms.
- **Changes of prices,** told at 1% of all cells' sum, cut their bytes from 2.5 to 0.45 MB.
- **Sums that are kept,** peaks in arrays, and skipping repeated lines were measured only with the dead bands: 396 to 157 ms.
- **Leaving a borrowed resource alone** within its band, with some smaller cuts, took loans and gossip from 60 to 42 ms.
- At 25,000 a second, settled for 10 s, the brink takes refused value from 5.34 to 4.12%, the worst p99 from 694 to 237 ms, and the bill from 0.0231 to 0.0230.

## Dead bands that only round down

| option | verdict |
| --- | --- |
| A band on both sides, and a refusing cell asks for exact figures | Not built. It needs new messages, two round trips for each refusal, and a second way for a cell of 0.5.0. |
| **A figure is never too high** | Chosen. A release that passes the figure is always told, so a refusal on rough figures stands on exact ones. No message changed. |

The other error, room that is not there, ends by itself: the booking lacks a loan, the owner's allowance falls to 0, and that makes every cell's figure exact.
Pools, budgets, sites with lost workers, and resources that a waiting query has asked about are always exact. The counters and terms are untouched, so the Spin models are too.
`GossipHidesNoRoom` checks each message against figures worked out with no band and no kept sum. It found that a site's sum lagged behind its pools' loans.

### The hold before a refusal stays

A refusal for lack of room is held for a fixed 0.5 to 0.75 s if another cell holds any of it. The commit "End a refusal's wait for news when the news is in" ended it once the owner's figures
were from after the query's arrival. These are means of seven replays on 12 sites: `facebook` and `ctc` with seeds 1 to 3, and `lcg` with seed 1.

| | refused value | p99 wait, ms | median, ms |
| --- | --- | --- | --- |
| before all this | 6.160% | 619 | 175 |
| all this, with the fixed hold (chosen) | 6.164% | 619 | 175 |
| and the hold ends with the news | 6.219% | 457 | 175 |

With the short hold, all seven refused more than before. The hold is also a short wait for luck, and value comes before the p99, so that commit was reverted.
At 300 sites, the brink leaves no held refusals. With the fixed hold, the seven bills were within 0.6% of their old ones.

## The brink

I expected loans to be short because floats were too small or recalled too widely. A count of the bookings that lacked a loan showed otherwise: most were on some 30 resources
that were over 99.9% full. A link's price has no steep part, and a site's was too low for this demand. So every cell planned on the same crumbs, and a race shared them out.

The last hundredth now costs up to 31 times as much, where other cells use the resource and more than one query comes before the news of it. The resource then rests near 99%, floats exist there,
and the price shares it out. Races fell from 2.8% of queries to none. The height and the width are first guesses, and were not tuned.

| also tried | result |
| --- | --- |
| Recalling only the largest floats (the commit "Try recalling only the largest floats") | With the brink, 3.32% of queries waited for a loan, against 3.26% without it. Removed. |
| A margin that a first plan may not use | Not built. Each refusal would be planned twice. |

### Small floats only for small queries

At first every float down to 0.002% of the capacity was lent, where the limit had been 0.05%. With large queries that spares no loan, and adds a recall. Of the first 17,000 queries of `wide` with seed 11,
29 waited over 1 s and 5 over 2 s, against 12 and 1 before. A small float is now lent only if it covers what borrowers have usually lacked. That gives 14 and 1, and one run of the stand-in had 3.9% of loan waits, as before.
The tables above are from before this rule. With it, the seven replays refuse 6.172% against 6.160%: four less than before and three more, each by up to 0.1. Their bills are within 1%.

## Tours

| option | verdict |
| --- | --- |
| Rounds further apart | Not built. A round of 50 ms already wants about a third of all links, so twice the wait would save about a third. |
| An agent gathers its echoes | Not built. It needs timers at agents, and each site still answers. |
| **A probe walks over the wanted links** | Chosen. Agents stay without state, and each hop still crosses its own link after the query arrived. |

- With only a bound on each echo's delay, the worst p99 rose from 239 to 327 ms. The round's slowest echoes now get a quarter of the slack.
- At first only half of the echoes went. Distances were learned only from straight probes, so a link that had once seemed slow stayed off the tours. More tours from sites that had been visited gained nothing.
- A tour is lost with any of its stops, so it starts no silence. Its members are probed straight once they are 150 ms late, which delays their queries by about 250 ms, once.
- Random seeds have too few sites for tours, so from 12,000,000 each awaited site or link counts as 16 to 500. A lower threshold alone would leave no slack for a second stop.
  `NoGuessing` believes an echo, so `ToursAreWalked` checks it against the network. `ProbeToursTest` runs 40 sites under every invariant. Ten sites of real processes ran 508 of them, with the threshold lowered, and passed the audit.

## What stands in the way

The aim is missed by a little. The profile is now flat: probes are 20 ms, and hearing, sending, reviewing, settling and ticks 7 to 11 each. No method has over a tenth.
In the stand-in 24 leaders share four cores' caches, so the first touch of each object is probably most of it. Part is not fixed at all, since the quietest cell decides 2,000 queries a second:
at a quarter of the rate, all of it is 40 ms.

- Each wanted link is still crossed once for each leader and round. Agents could share a crossing among leaders, but would need timers.
- Sites with guarantees have no dead band, and were not measured at this size.
- At 25,000 a second, whose queries are four times as large, loans are still 0.7 records for each decision, and 7% of queries wait for one.
