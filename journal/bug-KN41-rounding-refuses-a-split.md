# KN41. Rounding refuses a split transfer that needs exactly its quota

Status: open

A split transfer needs exactly its tenant's `max_cores` and `max_gbps`, and the two amounts have no common divisor of 100 or more. It gets `over_quota`.

**Found by** a model's reading of the journal, the manual and parts of the code.

**Cause.** Each part is rounded up, which takes the sum one unit over. It is the rest of [AD11](bug-AD11-exact-limit.md).

**Right.** It is admitted. No fix was tried.

**Expected failure.** `SplitRoundingTest.aSplitTransferOfExactlyBothItsQuotasIsAdmittedWhateverTheAmounts` reproduces it in virtual time. It was not run on real processes.
