# Pinning a long lease while it is booked

## The problem

A lease that outlasts its loan's term was admitted first. Its answer then waited for a round trip to the owner, the owner's commit, and a second commit
at home. One in twelve of `day`'s queries runs for over 85 s, so with leases as long as the queries these set the p99.

## The least that the round trips allow

A query pays its trip to the leader, its slowest probe, and a commit. None can overlap: the probe must follow the arrival and the plan, and the record
is the decision. From the built-in estate's round trips and 20,000 placements, with five replicas and no time for any work:

| ap's leader | median | p99 | around the p99: client, probe, commit |
| --- | --- | --- | --- |
| hkg, the default | 131 ms | 348 ms | 69, 230, 46 ms |
| sin | 124 ms | 359 ms | 60, 239, 54 ms |
| nrt | 136 ms | 424 ms | 107, 238, 68 ms |

## Options

| option | verdict |
| --- | --- |
| Answer at once with what the term covers, and pin at the first renewal | Not built. A holder takes a long lease so as not to depend on renewals. |
| Pin idle loans ahead of need | Not built. A lost borrower would strand them for longer than two minutes. |
| Ask at booking, admit, and hold the answer until the pin is logged | Not built. It is no sooner than the next, and needs a second kind of waiter. |
| **Ask at booking, and log the pin with the admission** | Chosen: `EarlyPins`. It needs no new record or message. |

A booking waits for its pin for no longer than a silence takes. It is then admitted without it, and the answer asks again, as a renewal does. So does a replacement's.

| p99, with each lease as long as its query | before | after |
| --- | --- | --- |
| `replay`, timed to the answer, three replicas. With leases of 30 s it is 340 ms. | 513 ms | 340 ms |
| `bench wan --long-leases --warm-up 20 --seconds 60` | 582 ms | 367, 375 ms; 364 ms without [copies](packet-loss.md) |
| the same on 24 machines, 80 to 150 ms apart, for 75 to 100 s | 361 ms | 209, 207 ms |

The local runs had six cores of a busy 32-core machine, the quick compiler only, and data in memory. One run that had only three cores gave 766 ms.

`terms.pml` came first. With `EARLY=1` it holds in up to 65 million states, and rejects a pin that rests on an earlier request, or outlasts what the owner was told.
Four steps of time with two units lent did not fit in 12 GB, and found no error in 124 million states. In the simulation, logging the pin without the grant fails 7 of 1,400 seeds.

## A full estate: not solved

`faults calm` offers 1.3 times the estate, with short leases, and aims at a median of 150 ms and a p99 of 420 ms. Its best run gave 152 and 464 ms, at a load average of 200.
Two more gave 310 and 885 ms, and 258 and 714 ms, on a starved machine. The last release gave 259 and 727 ms there. No run had a quiet machine.

Like traffic in `replay`, with five replicas, gives 133 and 409 ms. Of 11,800 queries, 125 took over 400 ms:

| cause | queries |
| --- | --- |
| Another cell took the room first, and the query was planned again. | 64 |
| It waited for news of a release before it was refused or admitted. | 44 |
| A loan had to be recalled first. | 17 |

Each of these was one replay, and none was kept. They differ by little more than chance would.

| trial | median, p99 |
| --- | --- |
| gossip every 10 ms | 133, 410 ms |
| floats of a tenth, 0.4 or 0.7 of the free room, for a fifth | 133, 427; 134, 397; 143, 423 ms |
| probing the whole estate for any booking that lacks a loan, to have proofs for a second plan | 129, 391 ms |
| the same, only if under 5% of the resource is free | 132, 395 ms |

I expected fresher gossip to help. But the races are as long as the trip between the cells, whatever is sent.
