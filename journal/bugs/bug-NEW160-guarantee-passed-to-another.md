# NEW160. Passing a guarantee to another tenant gave away a third's

Status: fixed

One tenant ran all of its guarantee, which was then removed and given to another. That one was admitted to it at once, and a tenant whose guarantee had not changed was refused its cores. It took no race, and only one cell.

**Found by** a model, with a test that it wrote for [NEW116](bug-NEW116-race-while-a-guarantee-drains.md). Its first guess was stale gossip.

**Cause.** A removed guarantee keeps its pool, with no limit. That counted as the latest and largest raise, so the unused pool bore the whole overdraft. And a guarantee that came back counted as no raise at all.

**Fix.** A pool with no limit counts as having no cores, and bears nothing, whatever a stored list of raises says.

**Test.** `TenantLimitsTest.passingAGuaranteeToAnotherTenantGivesAwayNoOther`, and `OverdraftTest`. Two of NEW116's five races on real processes were of this kind.
