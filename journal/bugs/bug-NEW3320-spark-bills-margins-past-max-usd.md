# NEW3320. A Spark statement is billed more than its `maxUsd`

Status: fixed

A statement and its subquery each fetch rows through a relay, with a `maxUsd` between their planned bill and that with both margins. On real Spark it was billed $0.000127 of $0.000109, and now $0.000108.

**Cause.** The driver added up only planned bills, since nothing told it what [relays had claimed](../claimed-allowances.md).

**Fix.** A held lease has `claimed_usd`, which the driver reads before it releases a stage. If the stage failed, a claim may still be on its way, and if its lease has ended nobody can say. It then counts at least the whole margins.
Counting alone would let an early margin take a later stage's money, and fail the statement halfway. So where money is short, a stage's `max_usd` leaves the later stages' quote free.

**Lost,** by argument: adding a quarter to the quote before the first stage. That refuses the usual statement, whose only bill is its last stage's, and whose margin can simply be smaller.

**Cost.** With a `maxUsd`, one more call after each stage that read through a relay and is not the last. Where it is tight, one more quote before each stage.

What is left is [NEW3321](bug-NEW3321-spark-misses-a-retrys-claim.md).

**Tests.** `SpendingTest`, and `testing/spark/run stages`.
