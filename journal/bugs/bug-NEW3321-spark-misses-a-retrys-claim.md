# NEW3321. Spark's `maxUsd` can miss what a failed stage's retries cost

Status: fixed

A model found it by argument, and it was not reproduced on real processes. A stage's retries pass its margin, so its relay [claims them](../claimed-allowances.md#bytes-that-are-sent-again). The stage then gives up on its deadline, which ends its lease, or it fails while that claim is on its way.
The driver counted the stage's whole margin, but not that claim, so later stages could take the statement past `maxUsd` by that much.

**Cause.** Only a held lease said what had been claimed, and a claim can land between that read and the release.

**Fix.** At level 6, the answer to the request that ends a lease has the final `claimed_usd`, if the query has a bill and a `max_usd`. No claim can follow it. After a fault, the driver releases the stage, and counts that sum.
If that answer is lost, it counts all that the stage's `max_usd` allowed. Nothing new is stored. Below level 6 it counts the margins, as before.

| option, by argument | why it lost |
| --- | --- |
| Ask the relay. | It reports the bytes that it delivered, not what it claimed. The stage may also have failed because that relay is lost. |
| Read the `claim` events. | A cell's history cannot be searched by query. |
| Always count all of a failed stage's `max_usd`. | That is usually all that is left, so any failed stage that read over a priced link would fail its statement. |
| Keep the sum in an ended query's record. | It would survive a lost answer, but the index of IDs keeps only how a lease ended. |
| Give each stage a `max_usd` of only its quoted bill and margin. | Each stage needs a quote, a dearer placement is refused, and a retry beyond the margin runs the stage again. |

**Cost.** A capped statement waits for a failed stage's release. If the answer to that is lost as well, a later stage with a bill is refused, though it might have fitted.

**Tests.** `ClaimedAllowancesTest.theAnswerThatEndsACappedQueryHasAllItsClaims`, and `SpendingTest.onlyTheAnswerThatEndedALeaseHasItsFinalClaims`.
Once, on real Spark, a relay on the route was killed after a claim. The statement went on, and each later stage's `max_usd` was exactly what the history left.
