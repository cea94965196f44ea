# NEW3301. Draining a site stops the work that runs there on spare, and then calls the site empty

Status: open

Within a second of `state: draining` at an idle site, a rigid job there was stopped. A preemptible query and one with a floor of 0 fell to speed 0, and went on renewing. `topology show` called the site empty. Found by a tester that was a model, on real processes.

**Cause.** `ReservationReports.asOwner` tells the site's agent the capacity for new work, which is 0, so it has no spare to give. Emptiness goes by what is reserved, which is nothing at a floor of 0.

**Why it is open.** The report could give the site's real cores, but then the drain must also wait for leases that reserve nothing, and no cell tells the site's owner of those. Neither was tried. The project has no expected failure for it yet.
