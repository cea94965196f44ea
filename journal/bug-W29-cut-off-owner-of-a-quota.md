# W29. With three cells, a quota's cut-off owner keeps only 1% of it

Status: open

A tenant has 90 cores, and uses none. The region that owns the quota is cut off. A local query of 5 cores gets `over_quota` there, for the whole cut.

**Found by** a tester that was a model.

**Cause.** The owner has lent nearly half to each of the other two, as standing shares. It is the rest of [L8](bug-L8-owner-has-no-share.md).

**Right.** The query is admitted, delayed or `unreachable`. No fix was tried.

**Expected failure.** `FalseRefusalsTest.aTenantThatUsesNothingIsNotOverItsQuotaAtItsCutOffOwner` reproduces it in the simulation.
