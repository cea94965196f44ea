# Wide queries that fit got `no_capacity`

Status: fixed

Of 80 queries with 256 inputs on 100 sites, and a fifth of slack, 61 were refused.

**Found by** a reading of the journal.

**Cause.** The simplex method ran out of steps, at about 10 ms, while a few resources still overflowed.

**Fix.** `Rerouting` then takes that flow, and moves only the pieces on overflowing resources. Each such resource gets a toll that rises with every round, and after
40 rounds splittable pieces are halved. It has the same bound on steps, and runs only where the first search has spent its own.

| refused, of 200 seeded queries that fit | a fifth of slack | a tenth |
| --- | --- | --- |
| without rerouting | 39 | 111 |
| whole pieces, with tolls that grow by 30% | 1 | 13 |
| with tolls that grow by a fixed step | 5 | 43 |
| with a step and 10% | 1 | 8 |
| the same, and halving | 0 | 4 |

**Limit.** Packing unsplittable inputs is NP-hard, so no bounded search places every query that fits. The last figure is that remainder. Such a refusal is retryable, and says that it was not proved.

**Cost.** Up to 10 ms more for each search that runs out of steps.

**Tried.** [The fix for few inputs](bug-AD4-dear-placement.md) did not reach it. [Ten times the steps](../solver.md#large-queries) placed more, and held up every other query for up to 140 ms.
I had guessed that a longer search must run beside the leader. Four times the steps for rerouting placed no more.

**Test.** `WideQueriesTest` is the first case, and checks each placement against the capacities.
