# KN40. A Trino statement that failed while no router ran keeps its lease

Status: fixed

While no router runs, a statement fails to start. The next router has another `authority`, or another `url` for its first cluster. The lease is never released, and holds its room for 4.25 hours.

**Found by** a model's reading of the journal, the manual and parts of the code.

**Cause.** A router knows its own leases by a tag that is made of those two. It is the rest of [NEW61](bug-NEW61-trino-restart-strands-leases.md).

**Fix.** A lease's labels now say which coordinator it is for, by digests of the environment, node ID and address that the coordinator itself reports. A router reads the labels of each lease with another tag, and takes those for its own coordinators.
Two facts must agree, since a copied estate can share any one.

**Test.** `NextRouterTest.aRouterWithANewAuthorityReleasesAStatementThatNeverStarted` and `aLeaseWithAnotherTagIsReleasedOnlyIfItIsForTheSameCoordinator`. On real servers, `TrinoTrial.aRouterWithAnotherAuthorityReleasesWhatNeverStarted`.
`StrayLeasesTest.theLeasesOfARouterOfOtherClustersAreLeftAlone` gave its two routers one coordinator, and now gives them two.

**Cost.** A label of about 45 bytes for each of a statement's possible sites, up to 60. The router reads each coordinator's `/v1/status` every second. Leases from a router of 0.4.0 have no such label.
What is left is [NEW2382](bug-NEW2382-lease-for-a-replaced-coordinator.md).

**What else was weighed.** A required name in `router.yaml`, or a file in which the router keeps its first tag, would survive the change. But a second estate that is set up by copying that folder looks just the same,
and its router would then cancel the first one's live leases, which is worse than a late release.
