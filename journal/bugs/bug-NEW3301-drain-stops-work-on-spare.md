# NEW3301. Draining a site stops the work that runs there on spare, and then calls the site empty

Status: fixed

Within a second of `state: draining` at an idle site, a rigid job there was stopped. A preemptible query and one with a floor of 0 fell to speed 0, and went on renewing. `topology show` called the site empty. Found by a tester that was a model, on real processes.

**Cause.** `ReservationReports.asOwner` tells the site's agent the capacity for new work, which is 0, so it has no spare to give. Emptiness goes by what is reserved, which is nothing at a floor of 0.

**Fix.** `Estate.capacityForSpare` gives a closed site its real cores. Each cell reports what its queries want on spare, and a silent cell's last gossip stands in for it.
What is closed is empty only once that is 0. A new leader reads the leases that reserve nothing first, and says so until it has.

Three relatives had the same root, that only reservations counted as use:

- A removed link had no capacity, so a preemptible query on it stood still for ever. The topology now keeps a closed link's last capacity, for sites and relays.
- Nobody probed a retired site or a removed link that only spare used.
- A query on spare could not shrink at a draining site, since a shrink kept a part of the old reservation. It is now planned within what the old query used.

**What is left.** If a silent cell's work began after its last gossip, or every leader that heard that has been replaced, the site is called empty.

**Test.** `DrainedSpareTest`, `OccupancyTest`.
