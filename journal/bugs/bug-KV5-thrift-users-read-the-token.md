# KV5. A Thrift user's code can read the token for all tenants

Status: fixed

A reviewer that was a model found it by reading. On a real Thrift server, `SELECT TRANSFORM(1) USING 'cat TOKEN'` printed the token.

**Cause.** The server bills each user, so its token acts for every tenant, and users' code runs in the processes that read it.

**Fix.** [A user who logged in may name no code](../spark-leaks.md#a-thrift-servers-users), and no file outside the known folders.

Three ways in were left, and are [closed too](../spark-leaks.md#what-no-statement-shows): Spark Connect, system properties that a Thrift client sets as it connects, and shadow mode.

**Tests.** `GuestsTest`, `SharedTokenTest`, and `testing/spark/run thrift` and `sessions`.
