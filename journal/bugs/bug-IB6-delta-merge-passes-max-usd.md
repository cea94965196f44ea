# IB6. A Delta `MERGE` is billed more than its `maxUsd`

Status: fixed

A model tester found it. With a `maxUsd` of $0.000296, a `MERGE` succeeded and was billed $0.000443.

**Cause.** Each query that Delta runs had a bill and a deadline of its own.

**Fix.** All the queries within one of Spark's outermost executions share an `Account`, which has their bill and their start. An inner query also counts its last stage's claims, since more may follow.

**Lost,** by argument. Keeping the bill in `DeltaCommits` would cover only Delta's changes, and only their own thread. It would miss the queries that plan a Delta scan, and those that fill a cache.

**Cost.** A statement whose queries each fit the cap or the deadline, but not all together, is now refused, before its commit.

**Test.** `AccountTest`.
