# Spark's rows left their allowed sites

Status: fixed

A tester that was a model found it on 00a83f6. They went by broadcast, by a subquery's value, by a write and in the result, and stayed in scratch folders after
the application had ended.

**Cause.** Only a scan knew of `allowedSites`.

**Fix.** Each step has the set of restricted folders that its rows came from, and is placed and routed where all of them allow, or refused. `aggregatesMayLeave`
lets counts and sums go. Scratch files are deleted with their statement, or by executors as they exit. [The entry on cuts](../spark-cuts.md) has the options that
were weighed.

**Test.** `CutterTest`, `Refusals` in `testing/spark/run safety`, and the residency audit of `testing/spark/run compare`, which marks each row and plants a
leak.

**Rerun.** It has no script. Those trials and `testing/spark/run delta` follow its steps on real processes, and pass.

**Cost.** Statements that used to bring a restricted table's rows to a driver elsewhere are now refused.
