# Promising only what is paid for

## The problem

Core-hours were counted afterwards, and a spent budget only stopped renewals. Testers, who were models, passed a budget of 360 core-seconds in five ways:

| way | got | bug |
| --- | --- | --- |
| a lease of a day | 24,000 times the budget promised | [MA1](bugs/bug-MA1-long-lease-passes-core-hours.md) |
| the budget's owner is down | 43 times, and still renewed | [MA2](bugs/bug-MA2-silent-owner-stops-no-query.md) |
| growing a query of no cores | 16 times, with no end | [AC1](bugs/bug-AC1-replacement-passes-core-hours.md) |
| room kept for a replaced query | 16 times, billed as a half | [AC6](bugs/bug-AC6-kept-room-is-free.md) |
| commits of 330 ms | 135% | [RD1](bugs/bug-RD1-slow-lease-time.md) |

## What bounds a promise

| option | verdict |
| --- | --- |
| Pay the whole lease at admission. | Exact. But a query of 1 s with the default lease needs 30 times its use, and one of Trino's locks four hours. |
| The leader calls the budget spent when its owner is silent. | An election would stop queries for good, and a long lease is still unbounded. |
| Shorten the lease's deadline to what is paid. | A Trino query would lose its lease whenever its router is down, though the budget is ample. |
| **Limit `remaining_s` to 75 s past what is paid, and keep the deadline until the budget stops the query.** | Chosen. The ledger holds to it alone, so silence needs no rule of its own. |

75 s is the longest lease of a group, and 15 s to count and pay. A busy tenant always owes something, so "paid until" is the age of the oldest part of the debt (`Arrears`).

**A wrong guess.** We took the credit to be enough, since clients renew by `remaining_s`. But the Kubernetes controller suspends a Job that has under 95 s left, so every Job would have been suspended 20 s before its plan ended.
Hence the deposit. Deposits that the leader tops up from what is free would need a second kind of debt, and would come too late for the first answer. A fixed amount, which leader and ledger work out alike, needs no new record.
It is capped, since other queries cannot use it. [NEW5001](bugs/bug-NEW5001-deposit-is-shorter-than-a-lease.md) is what that leaves.

## Two clocks

Ticks already log their whole length, and lease time drops what is past 250 ms. `RunTime` keeps up to 5 s of each. It limits new promises, and never ends a lease: a tick may count time from before the holder asked.
We did not let ticks overlap, since terms and pins assume that the leader's lease time is within one tick of the log's.

## Replacements and kept room

A line of replacements has one tab, until its last kept lease is dropped. It pays for each site at the larger reservation.

A larger replacement pays its plan, less what a cancellation would refund. Three details close ways to earn the 75 s again and again:

- There is no credit while the cell owes the budget. Otherwise many tiny prepaid queries could each grow to a whole site.
- A refund pays debts first, or a submit right after a cancel could take it.
- What a long promise to the old query rests on is set aside until that ID is completed.

A replacement with no more cores can still add room, at another site. It pays nothing at admission, inherits only the credit, and runs on what the old promises do not rest on ([NEW5260](bugs/bug-NEW5260-replacement-outruns-core-hours.md)).

Charging only the added cores was simpler, but refuses a growth that the old plan has paid for.

## What it costs

Tenants with no budget pay two more calls for each admission, and a line of replacements writes `keep` events: two for a shrink, and none if nothing is kept. We did not time either.
The old rule stays in `LevelFiveTabs`, for logs below level 6.
