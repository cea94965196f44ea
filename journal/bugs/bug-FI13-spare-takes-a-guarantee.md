# FI13. With deadlines, other tenants run on a tenant's guaranteed cores

Status: fixed

In a replay, a tenant has 80 of 100 cores guaranteed. Its one query gets a floor of 0.5, and overruns by half. Another tenant's short queries run on 60 cores meanwhile, and the guaranteed query is late. Only `replay` has deadlines.

**Found by** a tester that was a model, on real processes.

**Cause.** `RankedSharing` shares out a site's whole capacity by rank alone.

**Fix.** Each guarantee is a pool with a spare of its own, in `Pools`. Its tenant's queries use that first, and compete for the common cores too. Others never use it, even while it is idle, as the manual says of guarantees.
The baselines ignore guarantees, as before. A cluster's own sharing, in `core/spare`, is not switched on, and will need the same pools when it is.

**Test.** `GuaranteedSpareTest`.

**Since then.** [Idle guarantees are lent](../lending-guarantees.md). The guaranteed query is still on time, since its tenant has those cores first.
