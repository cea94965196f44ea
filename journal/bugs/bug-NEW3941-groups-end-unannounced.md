# NEW3941. The manual does not say when a group of leases ends

Status: fixed

A group is dissolved once half of its leases have left it (`LeaseGroups.dissolveIfMostlyGone`), so its next round gets 409 with no fault.
That is by design, and docs/api.md says what to do after 409, but not that it is routine. With groups of a few leases, 1,240 of 5,578 rounds got it, and each cost a round trip.

docs/api.md now says so. Three of those answers, during a cut, were not explained by this.
