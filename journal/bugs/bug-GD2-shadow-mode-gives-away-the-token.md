# GD2. In shadow mode, a Thrift user reads the token for all tenants

Status: fixed

A tester that was a model found it on a real Thrift server. `SELECT TRANSFORM(1) USING 'cat TOKEN -'` printed the token, which then cancelled another tenant's query.

**Cause.** The refusal is a hint rule, and Hive's analyzer drops those. `HiveAnalyzer` puts them back, but was added only in `enforce`. The unit test used the catalog in memory.

**Fix.** Shadow mode adds `HiveAnalyzer` too, whenever it guards a token. Without such a token it leaves Hive's analyzer as it is. The other hint rules exist only in `enforce`.

**Test.** `refusedInShadowMode` in `testing/spark/run thrift`. It needs a whole distribution of Spark, since Maven's build has no Hive, so CI does not run it.
