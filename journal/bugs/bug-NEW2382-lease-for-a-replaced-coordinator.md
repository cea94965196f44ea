# NEW2382. A Trino lease stays if both the router's tag and its coordinator are new

Status: open

While no router runs, a statement fails to start. The next router has another `authority` or first `url`, and the coordinator comes back with a new address and a new `node.id`, as a pod can. The lease is left to expire, unless `tollgate cancel` frees it.

**Found by** the model that fixed [KN40](bug-KN40-lease-of-an-earlier-router.md), by reading its own change.

**Cause.** Only the URL is then the same, as it is for a copy of the estate in another namespace, whose live leases must not be cancelled. KN40 has what else was weighed.

**Expected failure.** `NextRouterTest.aRouterWithANewAuthorityReleasesALeaseForACoordinatorThatWasReplaced`.
