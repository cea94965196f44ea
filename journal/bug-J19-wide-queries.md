# Wide queries that fit get `no_capacity`

Status: open

A query with hundreds of inputs that only just fits can be refused as `no_capacity`, which it may retry.

**Found by** a reading of the journal.

**Cause.** The search stops after about 10 ms, since it runs on the leader's one thread.

**Tried.** [The fix for few inputs](bug-AD4-dear-placement.md) does not reach it: 7 of 20 such queries are still refused. [Ten times the steps](solver.md#large-queries) placed more, and held up every other query for up to 140 ms. A longer search must run beside the leader.

**Expected failure.** `WideQueriesTest`.
