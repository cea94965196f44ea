# Sharing by weight

## The problem

Siblings should get spare and the waiting line within 10% of their weights, and estates that set no weight should behave as before.
The [fair part](fair-spare.md) is only a quarter of the spare, and the [line's load](one-line.md) is divided by a value that anyone can state. Scaling either by a weight could not reach 10%.
So one weight anywhere switches the estate to sharing by weight alone. That has a price where values truly differ: sharing all spare equally tripled the misses on `heavy`.

## Spare

A site divides its spare by weighted max-min fairness, level by level (`WantTree`, which [keeps running sums](running-shares.md)). What a tenant cannot use, since it is slower elsewhere, still goes by rank.
A relay grants bytes one at a time, so it uses start-time fair queueing (`WeightedTurns`). The weights travel with each read's route, since only the last relay has a token with which to read the topology.

## The line

Each cell orders its line by `WeightedTurns` too, charged in core-seconds. These were dropped on paper:

| option | why not |
| --- | --- |
| Divide the load by the weight, as the last design proposed. | Where one query fills the site, nobody runs anything at the moment of choice. |
| Decayed past use. | No half-life suits both queries of seconds and queries of hours. |
| Refund a query that ends early. | The refund makes the tenant that released the room first in line for it. |

**Turns were not enough.** Small queries took each release before a larger one fitted. And a cell gave what it freed to its own waiters before any other cell heard of it.
So cells now tell a resource's owner what each tenant holds and wants, and a tenant that has its part is planned around some room (`OwedRoom`).

`WeightedLineTest` keeps two tenants waiting for a site of 320 cores, in virtual time. The heavier should have 75% of the core-seconds.

| case | turns alone | with owed room |
| --- | --- | --- |
| Equal queries, in one cell or in all three | within 10% | 75% |
| The heavier's queries have 32 cores, and the other's 8 | 31% | 73%, with 96% of the site in use |
| The heavier submits to another cell, and the other to the site's owner | 4% | 75% |
| The other way round | 96% | 75% |

On real processes in three cells, two preemptible queries got speeds of 0.75 and 0.25, though the lighter stated a value of a million.
In the line there, with queries of 5 and 3 cores from different cells at a site of 100, the shares were 71.5% and 28.5%, in one run of 20 s on a busy machine. That misses the 10% for the lighter.
A tenant is stopped only once it is past its part. The commit "Round a tenant's part of the line to the nearest query" tried to mend that, and lost: where two queries fill the site, each tenant got half.

Turns are counted for each cell, and not for each resource. Between cells only present use counts, so where just one or two queries fit, tenants in different cells are not held to their weights.
A new leader, or a change of topology, starts all tenants level.
