# NEW10. A statement that Trino had failed kept its reservation

Status: fixed

**Found by.** A tester that was a model.

**How it showed.** After a failure for an unknown time zone, the lease and its quota were held until `start_timeout_s`.

**Cause.** Trino drops the trace token when it cannot make a session, so the router took the statement for one that had not
started.

**Fix.** Such a failure is matched to an unstarted post by its user and text, and that post is cancelled once it is 3 s old. A
corrected post of the same text takes the lease over sooner (Q9).

**Test.** `SiteWatchTest.aStatementThatFailsWithoutItsTokenIsSoonReleased`.

**The first case again.** Its script holds on real processes: no lease is held, and the corrected statement runs.
