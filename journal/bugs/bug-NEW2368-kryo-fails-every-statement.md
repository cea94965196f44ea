# NEW2368. With Kryo, every statement failed

Status: fixed

A tester that was a model found it on real processes. Even `SELECT 1` did.

**Cause.** Tasks were given and returned Java records, which Spark's Kryo cannot rebuild.

**Fix.** They go as bytes.

**Test.** `testing/spark/run kryo`.
