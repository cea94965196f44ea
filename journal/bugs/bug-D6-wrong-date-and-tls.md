# A leader with a wrong date shut out a healthy site

Status: fixed

Found by a tester that was a model. With its date two days back, the leader refused a restarted agent's certificate. A node that started so exited with 2, and was never restarted.

**Cause.** Certificates were judged by the node's own date.

**Fix.** A chain that seems to come from the future is judged as of its issue, so a date that is behind does no harm, and the leader need not step down. A node by whose date its own certificate has expired names both dates and exits with 1, which the unit restarts.

**Test.** `SecurityTest.aNodeWhoseDateIsBehindStillKnowsItsPeers`, `SecurityTest.aNodeWhoseDateIsPastItsCertificateSaysSoAndMayBeStartedAgain`. Its case was run again on real processes, and holds.

A date that is ahead by enough to pass a peer's expiry, but not the node's own, still refuses that peer. With the renewals of `configure` that is about a year.
