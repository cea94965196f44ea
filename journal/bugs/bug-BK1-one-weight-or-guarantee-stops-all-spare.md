# BK1. One weight or guarantee stops all spare at a busy site

Status: open

**Found by** a model, on real processes of 0.6.0. Codes such as C1 number the tester's list of the manual's promises.

**Rank 2.** Promises F19 (rigid work is stopped though nothing was reserved and nothing failed), F9, F13 (200,000 claims at an agent) and F21.

- **Steps** (`weights_stall_spare.py [guarantee]`). 8,000 preemptible queries of 4,000 tenants share a site with two agents. Each second 300 end and 300 start. Then one idle tenant gets `weight: 2`, or 10 guaranteed cores there.
- **Expected.** The site's 9,600 cores stay in use, and a running rigid job of the highest value runs on.
- **Got.** Within 5 s every query has speed 0, and keeps it for the other 26 s of the watch. The idle site grants nothing. The rigid job is stopped as `unreachable`.
- **Repeated** 2 of 2 with a weight, and 1 of 1 with a guarantee. With 5,000 queries, 1,000 tenants and 200 a second, it came after 15 s. Control, whose edit changes a quota: the site stays full, and the job runs on.
- **Cause,** by reading. With weights or idle guarantees (`Spare.partsFollowWants`), each `joinTenant` and `leaveTenant` sets `divided = -1`. The next `offer` then runs `reviewFairPart`: `wants()` over all shares, `FairPart.byWeight` or `IdleGuarantees.lend` over all tenants, and a recount. That is once for each new claim, on the one `SpareThread`.
  Once that thread is 2.5 s behind, every offer is out of date when it is made. Both agents do the same work, so the second is no help.
- **Cure.** Divide at most once a tick, and keep each tenant's wants as a running sum. Drop claims that are too old to be answered, and answer running rigid jobs first.
