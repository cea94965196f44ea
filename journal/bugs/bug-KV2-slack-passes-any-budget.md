# KV2. Unbilled slack let many small queries pass any budget

Status: fixed

**Found by** a reviewer, which is a model, on real processes. Sixteen queries that declared 1 kB each read 4 MB, on a budget worth 1 MB, and used 1.6% of it.

**Cause.** A relay gave each query a quarter more than it declared, and 256 KiB. The ledger billed only what was declared.

**Fix.** A relay [claims its site's allowance in the ledger](../claimed-allowances.md), which bills that margin, and grants only as much of it as budgets and caps can pay for. The same sixteen queries now read 750 kB.

**Tests.** `theSlackOfManySmallQueriesFitsTheirBudget`, in `RelayMoneyIT` and in `AllowanceClaimsTest`.
