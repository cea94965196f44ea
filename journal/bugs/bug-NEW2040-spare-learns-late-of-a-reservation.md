# NEW2040. Spare bytes yield to a new reservation only once the relays have heard of it

Status: open

A developer that was a model found it while fixing KN1, of which it is the rest. Relays ask for a link's reservations about every two seconds, and keep the last figure while they cannot reach the cluster.

Until they hear, a new query's direct traffic competes with spare bytes on a policed link. `spare_up_to` avoids it.

**Tried.** Spare stopped once its figure was 5 s old. The expected failure still failed, since its read ends sooner. And in an outage of 6 s, `SharedLinksTest.aSenderThatRestartsHasSpareAgainWithNoWordFromTheCluster` hung:
a read with no floor stops, though the manual promises spare until the lease runs out. It was not kept.

**Cure,** not built. The query could wait for the relays to yield before it may run, which adds a round to each admission.

**Expected failure.** `SharedLinksTest.spareLeavesAloneAReservationOfWhichTheRelaysHaveNotYetHeard`.
