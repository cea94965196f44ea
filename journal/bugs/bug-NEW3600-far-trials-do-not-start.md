# NEW3600. The Spark trials over far links do not start

Status: fixed

`testing/spark/run far`, `near` and `far-overload` failed, since their driver could write a folder that has copies.

**Cause.** When that became an error, only the trials that CI runs were given read-only mounts. These need root, so CI runs none.

**Fix.** They have the mounts too.

**Test.** `testing/spark/run far-short`.
