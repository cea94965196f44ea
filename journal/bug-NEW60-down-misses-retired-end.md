# `lease.down` left out a dead result site that had been retired

Status: fixed

Found by a tester that was a model, on real processes. The site was retired and then killed while a query sent its output there.

**Cause.** A retired site was probed only while its own cores were reserved.

**Fix.** It is also probed while a link to or from it is.

**Test.** `SiteHealthTest.aRetiredSiteThatOnlySendsAQueryItsDataIsStillWatched`.

**Run again.** The tester's script holds on real processes.
