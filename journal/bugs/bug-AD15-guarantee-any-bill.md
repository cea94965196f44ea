# A guaranteed tenant skipped the threshold on its bill

Status: fixed

A query of value 1 was admitted for $450 above its idle bill, to reach its guarantee at another site.

**Found by** a tester that was a model.

**Cause.** The view of guaranteed cores alone showed every site as unused, so the estate looked idle.

**Fix.** That view now differs from the usual one only in what is free. See [guaranteed cores](bug-CE7-guarantee-priced.md).

**Test.** `TenantLimitsTest.aGuaranteeElsewhereDoesNotExcuseALargeBill`. The first case holds.
