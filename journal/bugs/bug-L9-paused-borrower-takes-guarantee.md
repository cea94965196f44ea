# A paused borrower kept guaranteed cores

Status: fixed

A tenant with 80 guaranteed cores got 72, while a cell that ran two of its cores there was paused.

Found by a tester that was a model, on real processes.

**Cause.** The site was lent ahead further than its shared pool, and the difference came out of the guarantee.

**Fix.** A site is lent with its pools, core for core, and guaranteed cores are never lent ahead (`Lender.backedByPools`).

**Test.** `AbsentCellTest.aLostBorrowerKeepsOfAGuaranteeOnlyWhatItsTenantRunsThere`.

**Run again.** `faults paused-pool` takes its steps on real processes, and passes.
