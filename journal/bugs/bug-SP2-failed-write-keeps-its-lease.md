# A failed Spark write renewed its lease for ever

Status: fixed

A tester that was a model found it on 00a83f6. After 12 INSERTs that failed on a malformed line, 12 leases were held, and the site refused every query.

**Cause.** The run was closed only on a `RuntimeException`, and Spark's own faults are checked ones.

**Fix.** Each lease is released in a `finally` of the method that asked for it. None is handed to a caller, or left for one of Spark's events.

**Test.** `Leases.failedWrite`, in `testing/spark/run leases`.

**Rerun.** `spark_failed_write_keeps_lease.py` holds.
