# NEW3321. Spark's `maxUsd` can miss what a failed stage's retries cost

Status: open

Found by argument, and not reproduced. A stage's retries pass its margin, so its relay [claims them](../claimed-allowances.md#bytes-that-are-sent-again). The stage then gives up on its deadline, which ends its lease, or it fails while that claim is on its way.
The driver counts the stage's whole margin, but not that claim, so later stages may take the statement past `maxUsd` by that much. Budgets and `max_query_usd` still count it.

**Cause.** Only a held lease says what has been claimed.

**Weighed.** To count the most that retries could have cost would triple such a stage's bill, and fail statements that fit.

**Left to try.** Keep the sum in an ended query's record. The index of IDs keeps only how a lease ended, so a repeated release would have to find its event.
