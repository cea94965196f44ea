# AC15. Rigid jobs escape weights, and multiply an idle guarantee

Status: open

**Found by** a model, on real processes of 0.6.0. Codes such as C1 number the tester's list of the manual's promises.

**Rank 2.** tenants.md (Q24): spare is "divided among siblings by weight". deadlines.md (F9): otherwise it goes by rank. The journal says that weights and lending order the starts of rigid jobs, and it is the starts that are wrong.

**Steps.** `heavy` (weight 3) runs a preemptible query on all 100 cores. `light` (weight 1) then submits ten rigid jobs of 10 cores, one after another.
With `guarantee`, there are no weights, and `light` has 10 guaranteed cores.

**Expected** about 25 cores for `light`. **Got** 70, for as long as the jobs run. With `guarantee` it gets all 100, and `heavy`, with the better rank, stands at speed 0.

4 of 4 runs, two with `guarantee`. Control (the jobs can slow): 25 and 21 cores.

**Cause.** A running rigid job calls `share.use(0)`, and is only taken off `Spare.unreserved`. So its tenant seems to use nothing, and gets a fresh part of what is left, or its whole idle guarantee again, for each next job. `SpareDemand.byTenant` leaves rigid work out in the same way.

**Cure.** Divide all that is unreserved, rigid work included, and take each tenant's running rigid work off its own part and loan.
