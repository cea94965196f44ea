# W29. With three cells, a quota's cut-off owner keeps only 1% of it

Status: fixed

A tenant has 90 cores, and uses none. The region that owns the quota is cut off. A local query of 5 cores gets `over_quota` there, for the whole cut.

**Found by** a tester that was a model.

**Cause.** The owner has lent nearly half to each of the other two, as standing shares, and counted all that a silent cell holds as used. It is the rest of [L8](bug-L8-owner-has-no-share.md).

**Fix.** The shares are as they were. A query that would fit if silent cells used nothing is `unreachable`, by the check of [KN33](bug-KN33-released-room-called-full.md). The owner tells its borrowers how much is with silent cells, since they made the same mistake.
So did an heir that withholds a quota for want of word from its former owner, and so did budgets. Of a budget, what a cell had said that it spent still counts.

**Test.** `FalseRefusalsTest.aTenantThatUsesNothingIsNotOverItsQuotaAtItsCutOffOwner`, and the two after it. It was not run again on real processes.
