# One line: one rank, and holds that the owner decides

This is the fourth design of the waiting line. [Waiting](waiting.md) has the first three.

## The problem

- Each cell guessed when the other cells' queries would end: like its own, or else like the query that asked. [NEW113](bugs/bug-NEW113-held-room-between-cells.md) and
  [NEW114](bugs/bug-NEW114-owner-guesses-borrowers-ends.md) were wrong guesses. Two patches for them caused NEW78 and NEW79, and were undone.
- A borrower's hold was part of its loan, so the lender had rules for wishes, stand-ins and held room.
- Arrivals, a tenant's queries, the tenants, local holds and borrowers' holds each had their own order. None knew a deadline.
- Finding the first in line read every tenant, and each forecast read every running query.

## The design

**A hold is only a rule for planning.** Each cell keeps the same room free in its own plans. Loans know nothing of it, and the holder borrows like any other query once the room is there.
That is what NEW113 needed, since a borrower's small queries pass room to each other without asking the owner.

**Cells state their ends.** A waiter asks about the resources that it lacks. The owner asks its borrowers, and passes their answers on. Ends that are about equally far off are summed,
so a list has at most about 50 steps for a day. A use whose end nobody has stated is not expected to end. The waiter's cell then bids, and the owner chooses among the cells' bids.

**One `Rank`:** the tenant's load, the value, the time by which the query must start, and its arrival. A tenant's `weight` would divide the load, in `TenantTurns.rankOf`. A `parent` would add a level to `RankedQueue`.
Spare capacity keeps its own order, which is fixed at admission, and so does the sharing of planning time.

These were dropped on paper:

| option | why not |
| --- | --- |
| The waiter bids blindly, and each owner answers with a start and a cost. | A query needs resources of several owners. It would hold some while another declined, or need a second phase. A hopeless bid would also push out its cell's good one. |
| A better rank takes a hold over. | Load puts large queries last, and holds exist for them. Two owners can also see two cells' times in different orders. Only a higher value takes a hold over. |
| A kinetic heap, since each tenant's rank moves at its own rate as rounds pass. | Counting rounds in eighths, and ranking all tenants again at each eighth, costs eight ranks a turn and needs only a sorted map. |

**We meant to delete code, and did not.** The loans, `ResourceState` and `BorrowersHolds` lost their part in holds. But stating ends takes more code than guessing them, and so does a queue than a scan.

## The check

`WaitersAreServed` now draws the large query and the small ones from any cells. With the check forced on in seeds 50,000 to 50,199, the old code starved the large query in 66 of 188 runs, and the new code in none of 187.

## What the line costs

**Many tenants.** 50,000 queries of 10,000 tenants wait for a site with room for 960 of them, which is then freed. These are three alternating runs of each build, with three replicas on a quiet 32-core AMD EPYC machine.

| | admitted a second | the leader's cores | another tenant's median wait |
| --- | --- | --- | --- |
| the scan | 270 to 320 | 1.6 to 1.7 | 75 to 113 ms |
| the queue | 720, with the site full | 0.4 to 0.7 | 8 to 11 ms |

**A burst.** We replayed `storm` with each query allowed to wait for its own duration. A burst leaves 4,500 queries waiting in three cells.

**We blamed the forecasts, and most of it was the offers.** With the queue and the summed ends alone, the nine seconds after a burst took over a minute to replay. Other cells' use rises and falls with
every message, and each fall counted as a release, with four new plans. So each line now has a credit of 32 failed plans, which grows by four a second and by four with each admission.
An offer that has run out of credit pauses, and is not lost.

| design | failed plans on offers, in the burst's first 2 s | bookings in the 10 s after that |
| --- | --- | --- |
| four plans for each release | 39,300 | not reached |
| credit, earned by each booking | not counted | 11,000 |
| **credit, earned by each admission, and lost by a booking that falls through** | 2,900 | 4,500 |

Rewarding bookings fed a loop. Three cells book the same room, two lose it, and that looks like a release. Four in five bookings still fall through just after a burst, which is the next thing to mend.

Seconds 400 to 1,000 of `storm`, with one burst, now take 90 s of CPU with waiting and 34 s without. That is one run each on a busy machine.

## Admissions

Each entry is one replay: the percent of value missed, the percent of work on time, and the bill. Each deadline is twice the planned time. Under "waiting", a query has no deadline and may wait for its planned time.
`facebook` moves by 0.1 with any change at all.

| trace | waiting, before | waiting, after | deadlines, before | deadlines, after |
| --- | --- | --- | --- | --- |
| `alibaba` | 0.92, 56.2, $18,300 | 0.91, 56.3, $17,800 | 0.82, 57.1, $14,600 | 0.82, 56.9, $14,600 |
| `facebook` | 4.50, 70.8, $11,700 | 4.32, 70.6, $11,700 | 4.18, 68.3, $11,100 | 4.18, 68.9, $11,100 |
| `lcg` | 1.47, 97.5, $73,600 | 0.84, 98.0, $72,100 | 0.42, 98.2, $64,600 | 0.43, 98.7, $64,800 |
| `ctc` | 2.64, 87.0, $30,000 | 2.33, 86.4, $27,500 | 1.70, 87.0, $21,100 | 1.68, 86.9, $21,200 |

"Waiting, after" for `alibaba` and `lcg` is of commit 4a566566, which has other changes too.

The order by age, in place of the time by which a query must start, lost. With waiting it missed 2.61% of `ctc` and 4.39% of `facebook`. Commit 6de82da0 has it as `-Dage=true`.
So the new order is nearly all of the gain in `ctc`'s misses, and none of that in its bill. The other changes were not replayed one by one.

## A query that passes through a hold

Release 0.5.0 mended the third design meanwhile, and nine of its cases failed on this one. In each, a query of value 1e9 takes held room for 3 s, and the hold must outlast it.

| mend | cases that still failed |
| --- | --- |
| The owner and the bidder count a hold's cost for no more than when they agreed to it, as in [NEW2329](bugs/bug-NEW2329-hold-ends-after-a-pass.md). | 2 |
| Under a hold, a cell states its ends anew whenever its use changes. | 2, one of them new |
| The owner counts no more of the stated ends than the others use. | 0 |

The last two are one mistake, in both directions: the ends and the use were from different moments. A third cell's booking was in its need at once, but in its ends only after the next sweep.
So the owner saw 30 cores that would never end, and dropped the hold. Once the ends came at once, they came before the loan. The owner then counted on the release of 30 cores that it had not yet lent, and gave as many to cheap waiters.

The tests are `LineAcrossLeadersTest.roomThatAHoldGivesUpGoesToNoCheapWaiter` and its neighbours.
