# Fair spare, and what a new leader keeps

## A loud value

Spare went by rank alone, and a rank is divided by the value that a query states. So a tenant that stated a million had all the spare of every site and relay.

| option | verdict |
| --- | --- |
| Cap the value that counts in a rank. | Not built. Among queries of one size, any advantage takes all. |
| Worsen a tenant's rank at admission, by what it already runs. | Not built. It needs nothing new at the sites, but one large query still takes all. |
| **Each tenant has an equal part of some of the spare, and the rest goes by rank.** | What a tenant leaves of its part goes by rank too, so nothing idles. |

Value missed %, on seed 2, in three cells:

| shared equally | `alibaba` | `facebook` | `lcg` | `ctc` | `swamped` | `heavy` |
| --- | --- | --- | --- | --- | --- | --- |
| none | 0.79 | 3.71 | 0.47 | 0.67 | 0.08 | 0.22 |
| **a quarter** | 0.79 | 3.61 | 0.47 | 0.71 | 0.13 | 0.20 |
| all | 0.82 | 3.71 | 0.45 | 0.77 | 0.18 | 0.61 |

A quarter costs nothing that can be told from chance. I expected sharing all of it to be ruinous, and it is not, since most value has a floor. It triples the misses where values truly differ, so it was not taken.

The leader has to know the rule too, or a quiet tenant's query waits for spare that it would get. It counts its own cell's tenants, and all other cells as one more, since a list of tenants in gossip would grow with their number. That can be too hopeful.
Relays grant bytes and not speeds, so there every fourth byte goes to the tenants in turn.

A caller that may name any tenant can name many. Tokens stop that.

## A new leader

A new leader knew no overruns, so every tenant reserved in full for its next eight runs. It also took the spare of running queries for idle.

The overruns of the 500 tenants that ran last now go in the log's notes, as 24 bytes each. They count until the new leader has 64 runs of its own. The notes are not in checkpoints, so a cell whose replicas all restart may start afresh.

For running queries, a field in each lease would be exact at once, but costs heap and log for every lease. The leader instead reads their decisions, 6,000 inputs a second, and only once it has seen a deadline.
