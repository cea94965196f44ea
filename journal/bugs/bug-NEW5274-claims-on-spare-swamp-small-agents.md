# NEW5274. At 300 sites, claims on spare swamp small agents, and every cell falls behind

Status: open

**Found** in [a run at full size with the mix](../where-the-time-goes.md#with-the-mix), at 40,000 queries a second. 8% of the queries got no decision, and no cell had a p99 under 5 s. No lease was lost, and the audits passed. At 20,000 a second the agents were nearly as full, and the best p99 was 1.3 s.

**Cause,** from the machines' figures and the code. Each node that holders call sends each site a round of claims four times a second, a message for each new query, and the endings of each tick. With 96 such nodes, I count about 850 messages a second at a site, most of which are answered.
The agents with one core were 12% idle, and some not at all. Probes wait behind that work, so sites seem silent, and their bookings are planned again.

**A cure to try.** Send only changes, and through one node in each cell. Answer probes on a thread of their own, ahead of claims.

It has no expected failure, since it takes hundreds of machines. `bench batch --mix` shows it there.
