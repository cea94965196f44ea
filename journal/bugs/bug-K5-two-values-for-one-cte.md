# Spark gave two values for one CTE, and wrong groups on 4.1

Status: fixed

A tester that was a model found it on 00a83f6. A CTE with a non-deterministic UDF was evaluated once for each use. On Spark 4.1, a GROUP BY over a UNION ALL of
joins gave twice the groups.

**Cause.** Spark gives a CTE one value by reusing equal exchanges, in a rule that runs after ours. Spark 4.1 lets a union keep its children's partitioning,
which the cuts had changed.

**Fix.** Equal exchanges and subqueries share one fragment, if the session shares them. No session starts on a version of Spark but 4.0.1. [The entry on
cuts](../spark-cuts.md) has the options that were weighed.

**Test.** `SameResults` in `testing/spark/run safety`, and `TollgateExtensionTest`.

**Rerun.** It has no script. That trial follows its steps on real processes, and passes. The refusal was seen on real Spark 3.5.5 and 4.1.2 when it was written,
and since then only in the unit test.
