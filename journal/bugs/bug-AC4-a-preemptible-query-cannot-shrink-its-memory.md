# AC4. A preemptible query cannot shrink its memory at a lowered site

Status: open

**Found by** a model, on real processes of 0.6.0. Codes such as C1 number the tester's list of the manual's promises.

**Rank 2.** api.md (L11, L12): a shrink "is admitted at any price, even if capacities or limits have been lowered". resources.md: preemptible work reserves its named resources.

**Steps.** A site has 200 GB. A preemptible query and a plain one hold 100 each. Lower it to 120. Replace the preemptible one by one with half the cores and 50 GB.

**Expected** `admit`. **Got** `no_capacity`, so it keeps all 100 GB of an overfull site. By hand, a preemptible shrink from 80 cores to 40 also got `over_quota` under a new `max_cores: 10`, where a plain one was admitted.

2 of 2 runs, and once by hand. Control (not preemptible): admitted.

**Cause.** `Takeovers.plan` never tries `ShrinkPlanner` for preemptible work. `AttemptPlanner.onSpare` tries `SparePlanner.shrink` only if the old query alone exceeds a whole capacity, and then under all the tenant's limits.

**Cure.** Plan a shrink on spare within the old query's full needs and quota claims, whenever the ordinary plan is refused. By reading, a deadline with a floor of 0 has the same gap, and so does a high price of memory.
