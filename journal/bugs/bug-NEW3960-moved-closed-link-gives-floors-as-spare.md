# NEW3960. A draining site or removed link that had moved gave its old queries' floors away as spare

Status: fixed

**Found by** seed 14231023 of `simulate`, among fresh ones. `SpeedsFit` saw 2.2 of a link's 3 Gbit/s given as spare beside a floor of 1.7. No reservation was overbooked.
Hubs, tours and [NEW3930](bug-NEW3930-late-report-after-a-restart.md) had no part in it: the agent never restarted, and heard every owner steadily.
Seed 3531223 failed for the same cause. With the cure, each seed runs as before until the first speed that was too high.

**Cause.** A link was removed while a query ran on it. Its owner was lost and fenced, and the link moved. Three seconds after the old owner's last report, the agent went by the heir's figure for it, which was 0.
The heir's log withheld the whole link. But the leader's state cuts that to the capacity for new work, and a removed link or a draining site has none.
[NEW3301](bug-NEW3301-drain-stops-work-on-spare.md) had given the agent the real capacity, and left this figure on the old scale.

**Cure.** `ReservationReports.asOwner` cuts what is withheld to the capacity that it reports. For a site or link that takes new work, the report is as before.
`MovedSpareTest` fails without it, for a site and for a link. The rest of the others' use comes from loans, which no capacity cuts.

**Not chosen.** To change the cut in `ResourceStates`. Admission, loans and status read that figure, and all of them count in the capacity for new work.

**What it costs.** Such a site or link now has no spare while all of it is withheld, like any other that moves. That is about a second, or after a fence until `--leases-end-in` is over.
