# CL9. A crashed Trino coordinator stranded a reservation

Status: fixed

**Found by.** A tester that was a model.

**How it showed.** A statement whose coordinator died before it started was still renewed a minute later, and kept its user's
quota.

**Cause.** Unstarted statements were looked at only after a list had succeeded.

**Fix.** They are also cancelled at `start_timeout_s` if the coordinator refuses connections, or cannot be listed while Tollgate
finds its site down. They leave the gate as soon as a list fails, where they used to hold up every other site.

**Test.** `SiteWatchTest.aStatementThatNeverStartedAtADeadCoordinatorIsCancelled`.

**The first case again.** Its script holds on real processes: the lease is cancelled, and the retry runs.

**Cost.** A coordinator that is only silent, at a site that is up, may be running the statement, so that lease is still kept.
