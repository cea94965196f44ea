# KN41. Rounding refuses a split transfer that needs exactly its quota

Status: fixed

A split transfer needs exactly its tenant's `max_cores` and `max_gbps`, and the two amounts have no common divisor of 100 or more. It gets `over_quota`.

**Found by** a model's reading of the journal, the manual and parts of the code.

**Cause.** Each part is rounded up, which takes the sum one unit over. It is the rest of [AD11](bug-AD11-exact-limit.md).

**Fixed where the amounts have any common divisor.** If finer parts pass the bandwidth quota, the planner splits the input in steps that are whole in both units, however coarse (`WholeMillicores.inCoarseSteps`). It prices that placement again, and takes it only within the query's value.

**Why the rest cannot be admitted.** The model promises that each site and link reserves its part rounded up, and that a tenant's reservations stay within its quotas. Take an input of `m` millicores and `k` kbit/s, with quotas of just those. Rounded-up parts sum to the whole only if none was rounded.
So a part's share `s` must make both `s * m` and `s * k` whole, and is a multiple of `1 / gcd(m, k)`. If no such split fits the links, as none does when that divisor is 1, every placement reserves more than a quota. `over_quota` is then true, and its `blocked_by` shows the unit that is missing.
Admitting it would need a part to be rounded down, or a quota to be exceeded, and either is a weaker promise.

**Test.** `SplitRoundingTest`: divisors of 2, 3, 10 and 50 are admitted, and were refused before. A divisor of 1 is refused. It was not run on real processes.

**Cost.** A split transfer that needs all that is left of a bandwidth quota may get a dearer placement than before.

**Checked.** Another model accepted that only for an input that is split between compute sites. Two routes to one site split no cores, so a divisor of 1 could fit there.

**Two routes to one site.** That did show, for an input whose output also goes back by two routes. The planner now gives each route whole kbit/s, inward and outward separately, and pairs them again (`WholeRates`).
`SplitRoundingTest.aTransferOverTwoRoutesToOneSiteIsAdmittedWithExactlyItsQuota` failed before in its two rows with both.
