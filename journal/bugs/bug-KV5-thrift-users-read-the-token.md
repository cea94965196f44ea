# KV5. A Thrift user's code can read the token for all tenants

Status: fixed

A reviewer that was a model found it by reading. On a real Thrift server, `SELECT TRANSFORM(1) USING 'cat TOKEN'` printed the token.

**Cause.** The server bills each user, so its token acts for every tenant, and users' code runs in the processes that read it.

**Fix.** [A user who logged in may name no code](../spark-leaks.md#a-thrift-servers-users), and no file outside the known folders.

**Test.** `GuestsTest`, and `testing/spark/run thrift`.

## What cannot be cured

- **Spark Connect.** A client's plan carries serialized functions, which the server loads before any extension sees the plan, and its artifacts are classes. To refuse only some would promise what does not hold. `trustConnectUsers` therefore trusts the clients with the token, and the manual says so.
- **Hive's own part of a connection.** Hive acts on a URL's `set:system:` and `set:hiveconf:` parameters before Spark has a session. The extension refuses the statements of a session that has a forbidden setting, but sees no system property. We read this, and did not try it.
