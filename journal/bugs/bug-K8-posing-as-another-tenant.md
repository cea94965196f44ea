# A Spark user could pose as another tenant

Status: fixed

A tester that was a model found it on 00a83f6. `SET spark.tollgate.tenant=dashboard` got an over-budget user admitted, and a user who logged in over Thrift was
billed as `root`.

**Cause.** The tenant was a session's setting, and its default the server's own user.

**Fix.** The tenant is the user who logged in, unless the application sets one when it starts. A session may set only four terms, and only lower the
application's. Spark Connect authenticates nobody, so its statements are refused until the operator says whom to bill. IDs begin with the tenant's name, so a
tenant's own token works with the default.

**Test.** `testing/spark/run sessions`, and `testing/spark/run thrift` with a whole distribution of Spark.

**Rerun.** It has no script. Both trials follow its steps on real processes, and pass.
