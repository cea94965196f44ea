# NEW2327. Upgrading the Trino router during an outage kills a query that is older than its lease

Status: impossible

It is the rest of [KN30](bug-KN30-router-restart-kills-old-queries.md), found by a model's reading of that fix. It was shown against a fake Trino only.

A router of 0.4.0 has a `lease_s` below Trino's limit. It is replaced while Tollgate is away. The new one kills each query that is older than its lease, though that was renewed.

**Cause.** The old router kept no record of its renewals.

**Tried.** Only argued, and there seems to be no fix. All that the new router can see is the same whether the last renewal was a second ago or never came. In the second case the query runs on room that may have been given away.
The query already runs, so there is nothing left to refuse, and a router that refused to start would leave it running too. Another model has accepted this.

**Expected failure.** `NextRouterTest.aRestartDuringABriefOutageSparesAQueryThatAnOlderRouterAdmittedWithAShortLease`.
