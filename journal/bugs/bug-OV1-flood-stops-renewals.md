# OV1. A flood of queries that may wait stops all renewals

Status: fixed

One cell had three replicas of one core each. 30 holders renewed leases of 15 s, and another tenant sent 12,000 queries a second with `max_wait_s: 30`. Within about 15 s every renewal got 503, and all 30 leases ran out. Without `max_wait_s`, none did. Found by a tester that was a model.

**Cause.** `Switchboard` lets every submit that may wait pass the `Throttle`. Renewals share one queue of up to 131,072 messages with those submits, and a request stays in it after its caller has gone.

**Fix.** The leader tells a node when a query has begun to wait, so every other submit is throttled. Floods take a second connection, and a request whose caller has gone leaves the queue. See [the design](../lease-path.md). `OverloadTest` and `faults flood` hold it. Until the feature level is 5, queries that may wait are not throttled, but already keep off the renewals' connection.
