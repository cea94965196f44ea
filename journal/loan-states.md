# Rebuilding loans and handovers

## The problem

Twelve faults were found in loans at once, and none was in the two counters. They were in what had grown around them. A loan had no object: it was spread over 13 classes,
which met in 21 public fields of `ResourceState` and eight of `PeerCell`. Whether a loan took new work was three flags that four classes set, and a budget got the flags
of a site because nobody had said otherwise. [docs/loans.md](../docs/loans.md) has the result.

Most of the options below were only argued. Those with figures were run.

## States

`Pipeline` changes an attempt's state on events. A loan's state is instead a function of two facts, the contact with the other end and the cover of the term, worked out in one
place. Gossip can be lost or repeated, so an event can be missed, and a fact cannot. The table in `LoanTest` is the whole function.

One difference between kinds went in the process. A quota stayed wholly usable for 30 s of its owner's silence, and a site for 5. Both now freeze after 5 s, to their standing share.
A budget turned out to need no rule of its own for this: its standing share is all of it.

## A term that outlives its leader

A new leader knew nothing of its terms, so with the owner away it promised nothing, and holders stopped. It needs a lower bound on when its predecessor asked.

| clock | verdict |
| --- | --- |
| Lease time | It stands still between leaders, which is the unsafe way for a borrower. |
| The date | No promise may rest on it. |
| When the follower applied the record | It can be any time later than the request. |
| Followers send their leader readings, which it logs | Right, but it needs a new channel beside Raft, and is lost if all replicas restart. |
| **The agents' clocks** | Leaders already probe them four times a second. It costs an optional field in the echo, and one record for each term. |

It widens an assumption: an agent's clock, like a borrower's, must not run over 1% slower than the owner's. `heir.pml` holds in 61,570 states, and rejects three variants. It was written after the code.

## A replaced query's room

| option | verdict |
| --- | --- |
| Admit a replacement only while a caller waits | The answer can still be lost, or the leader crash before it. |
| Count the answer's sending as hearing | Likewise. |
| Keep both leases in full | A query could not grow on a full site, which is what `replaces` is for. |
| **Keep the larger of the two until a request shows that the holder knows** | Chosen. The cost falls on a client that shrinks and then says nothing: its room is freed at its first renewal. |

I first paired each replaced lease with its successor, and let the two share their overlap. In a line of three the total then *rises* when the middle one ends. So a line takes its maximum.

A review found two faults in that. The restored ledger released room while it was half built, and so wrote an event that the live one had not. And standing shares still counted the line's sum.
The simulation had passed 10,000 seeds with both. The ledger's table tests now restore it before every entry.

## Handovers

The heir worked out each earlier move's bound from its own log, so a second heir began again: it waited a day for an owner that had long been outwaited, or for ever for one that had drained and was then lost.

| option | verdict |
| --- | --- |
| Each heir reports what it still withholds to the next | It must go on working out bounds for an index that it no longer owns, and it can be lost too. |
| Record "this fenced cell is quiet" once, for all moves | A word given for one cell a year ago would count for the next. |
| **Every cell works out every move's bound, gossips it, and logs when it is 0** | A bound is a fact whoever states it, so no heir is special. |

A shorter wait used to be given by moving the resource again, which closed sites that had nothing to wait for. It now edits the move.

**Budgets.** A fenced borrower's loan stays out until the period ends. For a fenced owner I first credited the living cells' unspent loans, as the budget less those. The review broke that in two ways, with a budget
that was lowered after it had been spent: $12 of $10, and $26 of $25. A version that is lost with its author can raise a budget too, so no capacity that the living know bounds what was spent. The heir now withholds it all.
That stops the tenant's transfers until the period ends, unless the operator removes the budget. The version with credits is commit e41ad63.

## Sites with guarantees

The site's float was larger than its shared pool's, and the difference came out of the guarantee when the borrower was lost. The site was also asked for only after its pools, which took two rounds.

| option | verdict |
| --- | --- |
| No floats at such sites | Every remote query there would wait for two commits. |
| Charge the excess to the shared pool | A shortage of the pool must then recall the site too, and its free figure must know that. |
| Borrow only the pools | Health, prices and queries from before the guarantee all live on the site. It changes the ledger. |
| **Lend the site with its pools, core for core** | One rule mends both faults, since the owner can no longer give one cell the pool and another the site. |

The independent check then found a site's loan above its pools' for up to a second, and a guaranteed query refused for 154 millicores. The borrower kept the site's part of one pool
that it had returned while it lacked another. It now returns that too. I did not reproduce the refusal.

## The owner's share of a quota

Two wants conflict. A tenant under half of its quota must not be refused when the owner is lost, even if all its queries go through one survivor. And an owner that is cut off must keep a share. With three cells, two halves leave nothing.

| option | each survivor, of three | the owner | verdict |
| --- | --- | --- | --- |
| Equal parts | a third | a third | It breaks the first want, and its test. Chosen from four cells up, where a half was never to be had. |
| Equal parts, and survivors lend each other theirs | two thirds | a third | It meets both. It is a second loan protocol, with its own fence: the owner must not reclaim what a fenced cell has passed on. Not built. |
| **The owner keeps its recent need, and at least 1% or two cores** | 49.5% | 1% | Chosen for three cells. |

This is a weak answer. A tenant that was idle at the owner has two cores there during a cut. The second option is the one to build if that is felt.

## The first release

Its protocol is gone. I wanted no check of level 0 at all, but a write-off at that level would end long leases that had no pin yet. So a cell at level 0 decides nothing, stops its lease time, asks for no term,
and raises the level as soon as every other leader is of this release. A loan that has no term then gets one, which also covers a cell that is lost as the level rises.

## Size

**Long leases.** Each request listed every long lease's pin anew, so requests were spaced by the number of leases. The sums are now kept as leases change. In three runs of `testing/benchmarks/limits.py leases` on a quiet machine, one more took 29 to 34 ms with 50,000 held, and 22 to 27 ms with 200,000. I did not run that on the old code, for which 1.5 s was reported.

**Many limited tenants.** I did not reproduce the 11 s that was reported. On a quiet machine of 32 cores, in three alternating runs of `testing/benchmarks/limits.py tenants`, both releases took 0.6 s for the first burst
(once 1.0 s, the old), and 0.06 to 0.1 s for most later ones (once 0.36 s, the new). Unlimited tenants took 0.1 to 0.25 s. With the machine overloaded the old took up to 6 s. So the first burst is still three times slower, I think from cold code.

The profile showed probes, drafts, offers and the release of bills each walking every quota, and those walks are gone. A replay of 18,000 such queries, with three guarantees for each tenant, took 39 s of CPU against 58,
and 44 against 95 if they may wait. Without limits both took 23. Gossip still lists every resource, and is spaced further apart when there are over 1,000. A removed tenant's resources are hidden, but keep their indexes.

## What it costs in admissions

Over seeds 21 to 29 of `alibaba`, `facebook`, `lcg`, `ctc` and `day`, the value refused fell by 0.01 points on average. Single runs moved by up to 0.11 down and 0.05 up, since the extra records shift the batches.

## What it costs in speed

`bench peak --warm-up 10 --seconds 10`, alternating on a quiet machine, with all the other changes of this release: 23,230, 25,365 and 24,335 decisions a second before, and 24,084, 22,560 and 19,524 after.
That is 7% lower at the median, with one poor run. It has not been profiled.
