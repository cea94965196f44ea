# NEW2288. A Trino session that sets `query_max_run_time` too high cannot lower it

Status: fixed

After `SET SESSION query_max_run_time = '10h'`, every statement was refused, `SET SESSION` and `RESET SESSION` too.

**Found by** a tester that was a model, on real processes.

**Cause.** KN8's fix judges each statement by its session's limit.

**Fix.** The router sends those two kinds of statement without the session's limit, so the cluster's applies to them.

**Test.** `RunLimitTest.aSessionWhoseLimitIsTooLongCanStillChangeIt`.
