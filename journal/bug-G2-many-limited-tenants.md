# Many tenants with quotas are answered more slowly than tenants without

Status: open

When a thousand tenants with quotas first use them all at once, their queries take several times as long as unlimited tenants' do, and on a busy machine many get 429.

Found by a tester that was a model, on real processes. It saw waits of 11 s, and a 503 for a polite tenant.

**Cause.** Probes, drafts, offers and the release of bills each walked every quota. And a quota is lent out in advance, so the first query that needs all of it waits for a recall from a third cell.

**Fix.** Only in part. The walks are gone, and a removed tenant's resources are hidden, though they keep their indexes. The recalls remain, and a refusal at a quota now [waits for news](bug-J18-release-on-its-way.md) if another cell holds some of it.

**Test.** `LateNewsTest.aTenantWithAQuotaIsFirstAnsweredAsQuicklyAsOneWithout` is expected to fail. It shows the recall, for one tenant. `CapacityViewTest.aLimitThatWasRemovedLeavesTheView` passes.

**Run again.** Once, with `testing/benchmarks/limits.py tenants`, on an overloaded machine. The polite tenant was always admitted. The first burst took 6.3 s and 45% of it got 429, against 1.0 s and none for unlimited tenants. The fourth to sixth took 0.7 to 0.8 s, against 0.4 to 0.6 s.

[Rebuilding loans](loan-states.md#size) has figures from a quiet machine.

**Run again later,** once each way, with all nodes on four cores. At their quotas, the tenants' five bursts took 1.4 s and then 0.7 to 0.8 s, against 1.3 s and then 0.7 to 1.0 s for unlimited tenants. Nobody got 429 or 503. Only the first use of the quotas is still slower: 3.2 s against 1.4 s.

**Why the rest is not fixed.** If any cell could admit a tenant's whole quota without asking, two could at once, so an exact quota costs some cell a round trip. The recall from a third cell could be spared only by lending no standing shares, and a tenant would then stop everywhere when its quota's owner is lost.
