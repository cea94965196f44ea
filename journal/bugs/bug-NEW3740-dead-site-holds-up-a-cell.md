# NEW3740. Queries that need a dead site hold up all others

Status: fixed

A busy leader's site was destroyed, at 300 sites. Its successor decided half of what came in for 6 s, though its thread was mostly idle.

**Found by** [a run on real machines](../where-the-time-goes.md).

**Cause.** The successor kept queries that needed the dead site for 4 s, and nodes counted those as a backlog, and answered others with 429. See [the entry](../ready-to-lead.md#queries-that-need-the-dead-site).

**Fix.** A dead site's links are down with it, and no later silence gives its queries a new grace. A leader that hears other sites tells a node which queries it keeps.
`DeadSiteTest`, `StallDetectorTest` and `LostSiteThroughThrottlesTest` hold it.
