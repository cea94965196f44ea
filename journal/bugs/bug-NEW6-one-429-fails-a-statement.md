# One 429 from a relay failed a Spark statement

Status: fixed

A tester that was a model found it on 00a83f6. A relay was full for 4 s with another query's reads.

**Cause.** No request was tried again.

**Fix.** A request waits up to 30 s for a full relay, and 6 s after a 502, a 503 or a broken answer. It goes on from where it broke.

**Test.** `RelayClientTest`.

**Rerun.** The tester's script holds.

We first waited five minutes. With a task's four attempts, a relay that stayed full then kept a scan's cores for twenty, and `spark_failed_reads.py` gave up on
it.
