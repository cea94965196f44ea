# Chargeback

A platform team bills by project and by department, and for cores as well as transfers. `usage` knew only tenants and places. All options below were argued, and only the chosen ones built.

## Labels

| option | why not, or why |
| --- | --- |
| Read the range's events, and sum them in the command | Exact for any label. But a month at 185 queries a second is a billion events, and [it misses the cores of earlier admissions](usage.md). |
| An account for every value | Spark and Trino set labels that differ for each query. At about 60 bytes each, that is 350 GB a year on every replica. |
| Labels that the topology declares | The first report would come out empty, or need the whole history summed again. |
| A limit of values for the whole cell | One tenant could use it up. And a value that got no account at a query's admission could have one by its release, which would then give back cores that it never held. |
| **A tenant's first 1,000 values of each label** | Chosen. Once a tenant is at the limit it stays there, so an admission and its release find the same account. |

Nothing is kept for queries without a label, since a key is unknown until it is first used. Their row is the tenants' total less the labelled rows.
The count of keys has no limit, as that of tenants has none.

## The price of cores

It is an option of the report, and no field of a site. In the topology, users would expect placement and budgets to weigh it, and a change would have to reprice every running query's accounts.
As an option, last month's report can be made again at last month's prices.

## Departments

They are summed in the command, by today's parents. A team that had moved took its past with it, until [MA11](bugs/bug-MA11-moved-team-takes-its-bills.md).

## Core-hours past the plan

- What a query uses past its plan is counted every 2 s, and spare every 5 to 60 s. Once the budget is spent, such a query's lease can no longer be extended, and its record has `preempted`.
- It may thus run past the budget for one more `lease_s`, by what silent cells hold of the budget, and for as long as its owner is silent. That excess is taken from the next days. Set `max_lease_s` to bound it.
