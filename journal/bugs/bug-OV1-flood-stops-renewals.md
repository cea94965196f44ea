# OV1. A flood of queries that may wait stops all renewals

Status: open

One cell had three replicas of one core each. 30 holders renewed leases of 15 s, and another tenant sent 12,000 queries a second with `max_wait_s: 30`. Within about 15 s every renewal got 503, and all 30 leases ran out. Without `max_wait_s`, none did. Found by a tester that was a model.

**Cause.** By reading: `Switchboard` lets every submit that may wait pass the `Throttle`. Renewals share one queue of up to 131,072 messages with those submits, and a request stays in it after its caller has gone.

**Why it is open.** No cure has been tried. Renewals and endings need a path of their own from socket to log. The project has no expected failure for it yet.
