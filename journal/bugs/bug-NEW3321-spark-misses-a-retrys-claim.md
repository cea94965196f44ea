# NEW3321. Spark's `maxUsd` can miss what a failed stage's retries cost

Status: open

Found by argument, and not reproduced. A stage's retries pass its margin, so its relay [claims them](../claimed-allowances.md#bytes-that-are-sent-again). The stage then gives up on its deadline, which ends its lease, or it fails while that claim is on its way.
The driver counts the stage's whole margin, but not that claim, so later stages may take the statement past `maxUsd` by that much. Budgets and `max_query_usd` still count it.

**Cause.** Only a held lease says what has been claimed.

**Why there is no small cure.** All by argument.

| option | why it lost |
| --- | --- |
| Read the lease before ending it. | The driver does. But a claim can land between that read and the release, and a lease that gave up has ended already. |
| Ask the relay. | It reports the bytes that it delivered, not what it claimed. The stage may also have failed because that relay is lost. |
| Read the `claim` events. | A cell's history cannot be searched by query. |
| Count the most that retries could have cost. | It would triple such a stage's bill, and fail statements that fit. Nor is it a bound: a relay claims for all waiting reads before a sender has checked them against its limits (`Payments.claim`). |
| Fail if the sum is not known. | The only sure bound is the stage's `max_usd`, which is usually all that is left. So a statement with a `maxUsd` would fail after any failed stage that read over a priced link, even one that only read more than it had declared. The manual promises that those go on. |

**Left to try.**

- Keep the sum in an ended query's record. The index of IDs keeps only how a lease ended, so a repeated release would have to find its event.
- Give each stage a `max_usd` of only its quoted bill and margin, and count all of that if it fails. The ledger then enforces the bound. But each stage needs a quote, a dearer placement is refused, and a retry beyond the margin runs the stage again.
