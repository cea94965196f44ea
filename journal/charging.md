# Charging for what ran

## The problem

The same 50 cores for 10 s cost $5.10 as a plain query, $0.93 with a deadline and nothing as preemptible work, since `usage` counted only what was reserved. Spare is granted outside the log, so no history had it.

## Who counts

| option | verdict |
| --- | --- |
| The holder, in `actual`. | It would report nothing. |
| Charge full speed unless somebody says otherwise. | A lost message or a holder that never asks would be charged for cores that it never had. |
| The node that answers the holder. | Our first plan. Behind a load balancer three nodes would each count their own answers' 2 s, and charge three times over. |
| **The site's serving agent.** | Chosen. It keeps one share for each ID, whichever nodes claim it. |

An agent numbers its messages, with one under way to each cell, so the ledger needs one number for each run of a node to count a repeat once. Each note is an event for ever,
so notes come at a tenth of the query's age, from 5 to 60 s, and at its end. A query of under 5 s adds one event for each site.

On three cells of real processes, at $36 for a core-hour, once each:

| 50 cores for 10 s | reserved | spare | in all |
| --- | --- | --- | --- |
| plain | $5.08 | | $5.08 |
| with a deadline, at a floor of 0.17 | $0.88 | $4.19 | $5.07 |
| preemptible | | $5.05 | $5.05 |
| preemptible and rigid | | $5.13 | $5.13 |

## The daily budget

| option | verdict |
| --- | --- |
| Count only the plan, as for transfers. | `duration_s: 1` would run all day. Relays bound a transfer, but nothing bounds time. |
| Never promise a lease more than it has paid for. | Exact. But a query of 1 s with a lease of 30 s would hold 30 times its need, and a silent owner would end healthy leases. |
| **Pay the plan first, refund what is unused, and owe the rest.** | Chosen. The ledger never passes the budget, and what ran past it is paid from the next day. |

A debt is booked like a bill, so it borrows, and comes before new queries. A query that declared 1 s, with 18 s of budget and a lease of 3 s, ran for 24.2 s.

**A wrong guess.** We took this budget to be like the others. But a refusal trusted old figures of a budget, since money never comes back. A query was thus refused just after another cell's refund. It now waits for news, as for a quota.

## The record of a stop

The index of IDs has two bits for an ending, and no room for a place. So the ledger keeps its latest 10,000 stops for records, and the history has them all. The node that tells the holder to stop says so, since a site's choice can still be undone before the holder hears it.

## What stands in the way

- A killed agent loses up to a minute of a long query's spare. Two agents that are cut apart may both count for up to 3 s.
- [A later design](paid-promises.md) bounds what is promised, charges kept room, and has the audit check it.
- `replay` does not meter spare.
