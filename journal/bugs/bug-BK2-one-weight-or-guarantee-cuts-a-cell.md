# BK2. One weight or guarantee cuts a cell to a few decisions a second

Status: fixed

With 5,000 preemptible queries of as many tenants at a full site, one tenant got a weight. Of 1,000 more such queries in 20 s, 114 were decided, and another tenant's plain query waited 22 s. Found by a tester that was a model, on real processes.

**Cause.** Each time a plan read a resource's free room, the leader built and sorted a tree of every tenant that wanted it, and listed every guarantee of the site.

**Fix.** The leader keeps the tenants' wants and idle guarantees as running sums (`WantTree`), which give one tenant's part in logarithmic time. A plan asks once for each resource.

**Cost.** A few hundred bytes for each tenant that wants a resource, where there are weights or guarantees. A plan that supposes that other tenants' queries have ended still sees those tenants' guarantees as they are now.

**Tests.** `UnpricedRoomTest.aPlanDoesNotDivideAmongAllTenants`. `WantTreeTest` compares the sums with dividing afresh.
