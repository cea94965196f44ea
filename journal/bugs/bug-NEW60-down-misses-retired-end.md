# `lease.down` left out a dead result site that had been retired

Status: fixed

Found by a tester that was a model, on real processes. The site was retired and then killed while a query sent its output there.

**Cause.** A retired site was probed only while its own cores were reserved.

**Fix.** It is also probed while a link to or from it is.

**Test.** `SiteHealthTest.aRetiredSiteThatOnlyGetsAQuerysOutputIsStillWatched`. A first test retired the sending site, and passed without the fix, since a link's probe goes through that.

**Run again.** The tester's script holds on real processes.
