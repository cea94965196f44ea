# Many tenants with quotas are answered more slowly than tenants without

Status: not a bug

What is left is a difference in speed that no documented promise rules out: the first use of a whole quota waits for a recall, and a refusal at a quota waits half a second for news.

Found by a tester that was a model, on real processes. A thousand tenants at their quotas sent 3,000 queries. It saw waits of 11 s, and a 503 for a polite tenant.

**Cause.** Probes, drafts, offers and the release of bills each walked every quota. And a quota is lent out in advance, so the first query that needs all of it waits for a recall from a third cell.

**Fix.** Only in part. The walks are gone, and a removed tenant's resources are hidden, though they keep their indexes. The recalls remain, and a refusal at a quota now [waits for news](bug-J18-release-on-its-way.md) if another cell holds some of it.

**Test.** `LateNewsTest.aTenantsFirstQueryHasItsWholeQuotaAtAnyCellThoughItMayNotWait` passes. It replaces an expected failure whose bound no system could meet, and allows two of the longest round trips more. `CapacityViewTest.aLimitThatWasRemovedLeavesTheView` passes.

**Run again,** with `testing/benchmarks/limits.py tenants`, three times each way on a quiet machine of 32 cores (AMD EPYC):

| the slowest answer to | with limits | without |
| --- | --- | --- |
| the first 1,000 queries | 0.37 to 0.51 s | 0.21 to 0.27 s |
| each later burst of 3,000 | 0.54 to 0.60 s | 0.13 to 0.22 s |
| the polite tenant | 0.17 s | 0.15 s |

Nobody got 429 or 503, so the promises of a decision within 2 s and of fair shares hold. In the simulation, on three continents, a thousand first uses at once were all admitted within 0.31 s.

On four cores of an overloaded machine, the first 1,000 took 4.2 s with limits and 2.2 s without, and only the unlimited tenants got any 429. In an earlier overloaded run, 45% of the first burst with limits got 429. The polite tenant was always admitted.

**Why the recall cannot be fixed.** Let two cells each get a tenant's first query, of its whole quota, at the same moment. If each could admit without a message, both would, and the quota would be overbooked.
So at all cells but one, such a query must wait for a round trip that a tenant without a quota does not need. The one cell cannot be spared either: the others must hold their standing shares, or the tenant would stop everywhere when it is lost.

Nor can the query be refused at once instead. Its tenant uses nothing, so `over_quota` would be false. For the same reason, a refusal at a quota must wait for news of releases.

**Checked.** Another model accepted that for the recall. It does not show that the 429s under overload are needed, nor a wait of half a second for news, so those were weighed apart.

**The 429s,** by reading. A node sheds queries once it has had more open at a cell than that answers in a second, as [the manual](../../docs/performance.md#overload) says. Queries that wait for a recall are open for longer, so they reach that sooner.
A 429 decides nothing. Another model accepted that they are no bug. They are not unavoidable: such queries could have a bound of their own for each tenant.

**The wait for news breaks no promise.** The manual of 0.4.0 lists it, at up to 0.75 s. It now lasts up to 1 s if news is late, and a decision is due within 2 s of the end of `max_wait_s`.
Only a query that exceeds a whole limit is promised a refusal at once. At level 4 gossip says how new it is, so the fixed wait could go. That is only speed, and was not tried.

**Checked again.** A third model accepted that what remains is no bug. It found that the expected failure asserted 0.4 s, which nothing promises.
So that is now `LateNewsTest.aRefusalAtAQuotaWaitsForNewsNoLongerThanTheManualSays`, with the 0.75 s of 0.4.0.
