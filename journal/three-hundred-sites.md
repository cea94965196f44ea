# 300 sites, 24 cells and 10,000 tenants on real machines

## The question

Does that estate hold 100,000 decisions a second and 2 million live reservations, with every cell's p99 under 500 ms? Are waits normal
within 5 s when the busiest leader's site is destroyed? One machine cannot say: the estate has 420 processes, and planning alone needs about 20 cores.

**It does not.** It held 2.3 million reservations and passed its audits, but made 71,000 decisions a second, and only three cells met the p99.
The cell that lost its leader did not recover while the load lasted. Nothing here has been fixed yet.

## Method

The build was 46daa98a, with `bench --listed-tenants` added. There were 324 virtual machines in three zones, with round trips of 80, 140 and 150 ms
between zones and none added within one. Their speeds vary up to twofold, and their traffic goes through tunnels that use their own cores. All calls used TLS.

| machines | cores each | ran |
| --- | --- | --- |
| 120 | 8 | a replica (`-Xms8g -Xmn4g -Xmx18g`) and its site's one agent |
| 180 | 1 | a site's one agent |
| 24 | 6 | one cell's load, sent to the agents beside its four followers |

Replicas got twice the manual's cores, since a plan then [cost three times as much](planning-at-scale.md) as at 100 sites.

The estate has 24 regions of 12 or 13 sites, each a cell, linked much as `workload wide` links them. Each tenant has `max_cores` of 75,000 over its rank in its cell,
but at least 200, and a tenth of that as `max_gbps`. No query was refused for a quota. The busiest cell gets three times the traffic of the quietest,
35% of queries read anywhere in the estate, and the work offered is 90% of its cores. **So a lower rate means larger queries, and no emptier estate.**

```sh
bin/tollgate configure --topology topology.json --hosts hosts.json --out kit --replica-sites r0=r0s0,r0s1,r0s2,r0s3,r0s4 ...
bin/tollgate bench batch --url "$URLS" --ca kit/authority.pem --token-file kit/operator.token --share "$I/24" --start-at "$TIME" \
  --listed-tenants --shape day --wan on --seed 9103 --rate 100000 --warm-up 30 --seconds 75 --report "share-$I.json"
```

The kit was 693 MB, and 0.5 MB after `zstd --long=27`. A rehearsal on 12 machines, with two cells at 500 a second for 8 s, passed.

## All runs

They ran once each, in this order, on the same processes. Their seeds were 9101 to 9104.

| run | offered a second | warm-up and timed s | decided a second | most live | cells with p99 under 500 ms | queries with no decision |
| --- | --- | --- | --- | --- | --- | --- |
| A, 20 s after founding | 25,000 | 40, 20 | 24,786 | 0.70 million | 6 | 2,158 of 1.5 million |
| B, `--window 4000` | 100,000 | 1, 50 | 85,364 | 2.13 million | 6 | none of 4.4 million; 0.7 million more were skipped |
| **C, a site destroyed at 77 s** | 100,000 | 30, 75 | **70,892** | 2.34 million | 3 | 1.54 of 10.5 million |
| D, without that site | 50,000 | 30, 40 | 43,315 | 1.29 million | 0 | 81,992 of 3.5 million |

A query has no decision when its client gives up, with a patience of 60 s. The usual last answer was 429.

Two runs are flawed by my own haste. B's shares began up to 20 s apart, and four leaders were profiled during it. D began while 12 cells were still being audited for C,
and three or four of those audits reached into its timed part.

In C the estate made over 90,000 a second for 15 s, and sank to about 72,000 by 40 s, as renewals and completions built up. That was before the fault, so B's figure is no steady rate either.
C made 62 decisions a second for each of the servers' 1,140 cores, or 200 for each of the 352 that were busy.
With the tunnels, the median leader's machine used 4.6 cores, a follower's 1.7 and a lone agent's 0.5. In A, at a third of the rate, they used 4.2, 1.9 and 0.5.

| cell | offered a second in C | decided | p99 ms in A | B | C | D |
| --- | --- | --- | --- | --- | --- | --- |
| r0 | 4,097 | 3,631 | 11,894 | 10,846 | 40,632 | 16,515 |
| r1 | 4,996 | 3,554 | 3,069 | 6,287 | 59,670 | 629 |
| r2 | 5,077 | 3,337 | 696 | 6,103 | 59,572 | 1,982 |
| r3 | 5,935 | 3,191 | 4,603 | 4,874 | 59,736 | 47,022 |
| r4 | 5,763 | 2,918 | 399 | 4,943 | 59,801 | 57,606 |
| r5 | 6,453 | 2,269 | 414 | 12,525 | 60,850 | 59,342 |
| r6 | 6,001 | 3,673 | 1,242 | 3,565 | 59,670 | 59,211 |
| r7 | 6,388 | 2,661 | 49,643 | 29,360 | 59,899 | 59,375 |
| r8 | 5,692 | 4,547 | 5,287 | 3,741 | 58,589 | 542 |
| r9 | 5,787 | 3,937 | 1,864 | 3,461 | 59,473 | 1,400 |
| r10 | 4,922 | 2,700 | 1,207 | 6,000 | 59,736 | 40,501 |
| r11 | 4,797 | 3,777 | 4,182 | 19,185 | 58,523 | 47,677 |
| r12 | 3,906 | 2,007 | 472 | 545 | 59,801 | 59,834 |
| r13 | 3,686 | 3,467 | 488 | 477 | 31,670 | 526 |
| r14 | 2,921 | 2,907 | 472 | 486 | 2,498 | 572 |
| r15 | 2,731 | 2,714 | 479 | 1,622 | 689 | 2,215 |
| r16 | 2,220 | 2,208 | 737 | 569 | 495 | 622 |
| r17 | 2,217 | 2,209 | 730 | 434 | 480 | 618 |
| r18 | 2,009 | 2,009 | 697 | 430 | 499 | 693 |
| r19 | 2,271 | 2,276 | 697 | 423 | 3,608 | 619 |
| r20 | 2,313 | 2,324 | 725 | 466 | 524 | 795 |
| r21 | 2,873 | 2,892 | 671 | 552 | 1,235 | 632 |
| r22 | 3,069 | 3,098 | 628 | 1,166 | 1,068 | 600 |
| r23 | 3,872 | 2,585 | 626 | 6,172 | 59,539 | 20,774 |

## The lost site

The machine of r5's leader, which was all of its site, was destroyed. That cell was already overloaded, at about 3,500 decisions a second and a p99 of 26 s.

- An election began 1.1 s after the last sign of the leader. The winner led 3.7 s later. Its log does not say where that time went.
- The cell made almost no decisions for 6 s, then 180 to 580 a second for 18 s, and about 2,000 when the load ended, 28 s after the loss.
- **Its holders lost 15,994 leases.** No other cell's lost any.
- The estate's least second had 52,000 decisions.

I did not repeat the fault at a lower rate, so failover at this size is unmeasured for a cell with room to spare.

## The audit

Each load process audited its own requests and its cell's whole history, after each run. All 96 audits found the first three promises kept. The last covered 18.3 million decisions and 45 million events.
They did not compare the two sides of a loan, and did not test the fourth promise, since `bench` lists no outages.

By C's audits, 60,210 leases had expired in 15 cells, probably for the most part those of queries whose clients had given up. In r5, 31,578 were still held. After D, none was held anywhere.

## Where a leader's time goes

In B, the leader's one thread used 69 to 83% of a core in all 22 cells that I looked at, busy or quiet. These are shares of about 430 stack samples of that thread, in 10 s:

| | r5 | r7 |
| --- | --- | --- |
| planning, `PlanningTurns.planSome` | 28% | 16% |
| applying the log | 20% | 9% |
| sending and hearing gossip | 16% | 24% |
| `CellLoans.settle` | 12% | 22% |
| `StandingLoans.Peaks.note` by itself | 5% | 12% |

The four planner threads used 15% of a core each, or less.

## Wrong guesses

- **That planning would be the limit.** Loans and gossip together took as much of the leader's thread, or three times as much.
- **That a lower rate would meet the p99.** None did. Quiet cells' p99s were worse at 25,000 and 50,000 than at 100,000, and r7 fell behind at 1,600 a second in A, where it made 2,660 in C.
  Larger queries may need more loans, and more of them were refused as congested. I did not separate that from cold compilers and slow machines.
- **That the product cannot connect more than 64 sites.** That limit is the test bed's: with an emulated WAN, `Wiring` leaves out the gates between unlinked agents. It does not apply to a kit.

## What is left

1. Take loans and gossip off the leader's critical path, starting with `StandingLoans.divide`.
2. Find out why a new leader is so slow for 20 s, and why renewals did not get through to it.
3. Count the loans in the log. After A there were 3.7 events for each decision, founding included, and B and C added 2.3 for each. A decision and its release are two.
