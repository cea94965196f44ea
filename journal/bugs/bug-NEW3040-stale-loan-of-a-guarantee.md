# NEW3040. Others keep a tenant's guaranteed cores while its own query is slowed

Status: fixed

A tenant has 80 of 100 cores guaranteed. A query of its joins on spare alone, and runs slowly for up to 5 s while another tenant uses more than 20 cores. A new test found it in a replay. It was never released.

**Cause.** A tenant is lent as much of its idle guarantee as it wants. `Spare` worked that out again only when the reservations or the set of tenants changed, and a query with no floor changes neither.

**Fix.** Where a guarantee is idle, every query that joins or leaves makes the parts out of date, as it already did with weights.

**Test.** `GuaranteedSpareTest.othersBorrowOnlyWhatGoldLeavesIdleAndGoldMayUseTheCommonCoresToo`.
