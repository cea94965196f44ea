# Room for urgent queries, whatever batch is worth

## The problem

[Protection by value](protection.md) keeps room only for queries that are worth far more for each core-second. In `precious` the dashboards are worth about as much as the batch, so nothing was kept.
Batch with minutes of slack filled sites and links with floors, and dashboards with seconds of slack were shut out. On seed 2 they were 3.33 of the 4.44% of value that was missed. For 1.32 of that a site was
over 97% reserved, and for 1.28 a link.

A throw-away trial made the classes go by deadline, and the levels a hard limit. It took seed 1 from 4.89% to 2.82%, but raised bills by up to 22%, dropped protection by value, left links out, and rewarded a short deadline.

## The design

- **Who is protected** goes by time: a query's deadline, or its learned running time if that is longer. With no deadline, it is its running time and its `max_wait_s`. Classes are a factor of two apart.
  `Peaks` keeps the same mean and three deviations as for value, now for links too, and also the value that those classes bring to the resource each second.
- **Who pays** goes by the learned running time alone, three classes above. So no deadline that a query states lowers its own premium.
- **The premium** is eight times the value that the floor would shut out while it runs. That share is taken as the square of the share of the protected room that is gone. It is a price and no limit,
  so a refusal can still name a value that would do, and worthless dashboards keep out nobody.
- **The premium buys no transfers.** The flow is found without it. If the query cannot pay, one more search of its subgraph includes the premium, under a cap of the first bill. Otherwise it goes on spare.
- A report has at most 500 steps of each kind. A longer one is made again with larger steps.

## How the premium enters the plan

Entries are value missed %, work on time % and the bill in $1,000, in three cells. The code of all three is in the commit "Try three ways to charge floors for the room that urgent queries need".

| `precious`, seed 2 | |
| --- | --- |
| before | 4.44, 91.4, 5.2 |
| in the flow's costs, like any price | 2.03, 92.1, 4.9 |
| only checked after the plan | 2.04, 92.0, 2.5 |
| **checked, and then one search with no higher bill** | 1.88, 92.9, 3.6 |
| that, at three times the value, not eight | 1.81, 92.2, 3.2 |
