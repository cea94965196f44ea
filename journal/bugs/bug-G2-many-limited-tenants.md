# Many tenants with quotas are answered more slowly than tenants without

Status: open

What is left is a difference in speed that no documented promise rules out: the first use of a whole quota waits for a recall, and a refusal at a quota waits half a second for news.

Found by a tester that was a model, on real processes. A thousand tenants at their quotas sent 3,000 queries. It saw waits of 11 s, and a 503 for a polite tenant.

**Cause.** Probes, drafts, offers and the release of bills each walked every quota. And a quota is lent out in advance, so the first query that needs all of it waits for a recall from a third cell.

**Fix.** Only in part. The walks are gone, and a removed tenant's resources are hidden, though they keep their indexes. The recalls remain, and a refusal at a quota now [waits for news](bug-J18-release-on-its-way.md) if another cell holds some of it.

**Test.** `LateNewsTest.aTenantWithAQuotaIsFirstAnsweredAsQuicklyAsOneWithout` is expected to fail. It shows the recall, for one tenant. `CapacityViewTest.aLimitThatWasRemovedLeavesTheView` passes.

**Run again,** with `testing/benchmarks/limits.py tenants`, three times each way on a quiet machine of 32 cores (AMD EPYC):

| the slowest answer to | with limits | without |
| --- | --- | --- |
| the first 1,000 queries | 0.37 to 0.51 s | 0.21 to 0.27 s |
| each later burst of 3,000 | 0.54 to 0.60 s | 0.13 to 0.22 s |
| the polite tenant | 0.17 s | 0.15 s |

Nobody got 429 or 503, so the promises of a decision within 2 s and of fair shares hold. In the simulation, on three continents, a thousand first uses at once were all admitted within 0.31 s.

On four cores of an overloaded machine, the first 1,000 took 4.2 s with limits and 2.2 s without, and only the unlimited tenants got any 429. In an earlier overloaded run, 45% of the first burst with limits got 429. The polite tenant was always admitted.

**After [cost was made to follow use](../cost-follows-use.md)** it is still open. `CostFollowsUseTest` has a thousand first uses of whole quotas in six simulated cells, all admitted at the first try.
But 12 real processes on three cores of a busy machine, with 10,000 tenants, gave this in one run, in this order:

| 1,000 first uses of whole quotas | slowest | 429 | `over_quota` |
| --- | --- | --- | --- |
| the cluster's very first queries | 8.7 s | 128 | 244 |
| tenants with no limits | 1.3 s | 0 | 0 |
| another thousand tenants | 1.5 s | 0 | 17 |
| a third thousand | 2.5 s | 0 | 0 |

I did not trace the refusals. By reading, a cell that is starved of CPU for half a second counts as silent, and its share then cannot be recalled.

**Why the rest cannot be fixed.** A cell can admit a whole quota without asking only if it holds all of it. At most one cell can, or the quota would not be exact. And the others must hold their standing shares, or the tenant would stop everywhere when that cell is lost.
Without the wait for news, a query would be refused for good though the release of its quota had been acknowledged.
