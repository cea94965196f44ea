# KN40. A Trino statement that failed while no router ran keeps its lease

Status: open

While no router runs, a statement fails to start. The next router has another `authority`, or another `url` for its first cluster. The lease is never released, and holds its room for 4.25 hours.

**Found by** a model's reading of the journal, the manual and parts of the code.

**Cause.** A router knows its own leases by a tag that is made of those two. It is the rest of [NEW61](bug-NEW61-trino-restart-strands-leases.md).

**Right.** The next router releases it. No fix was built. A looser tag would have the routers of two estates that share an authority or a URL cancel each other's leases. Trino keeps no trace token for a statement that never started, so it cannot say whose the lease is.

**Expected failure.** `NextRouterTest.aRouterWithANewAuthorityReleasesAStatementThatNeverStarted` reproduces it with a fake Trino and a fake Tollgate. It was not run on real processes.

**What else was weighed.** A required name in `router.yaml`, or a file in which the router keeps its first tag, would survive the change. But a second estate that is set up by copying that folder looks just the same,
and its router would then cancel the first one's live leases, which is worse than a late release. Trino's list of the router's own past queries could show the earlier tag, but a new authority takes a restart of the coordinators, which empties it.
Until then, `tollgate cancel` frees such a lease.
