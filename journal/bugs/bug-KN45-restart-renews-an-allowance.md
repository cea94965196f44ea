# KN45. Restarting the relays gives a query a new allowance

Status: fixed

Between two requests of a query, the reader's relay and each sender on the route restart. The query then has a whole new allowance, which no budget sees.

**Found by** a model's reading of the journal, the manual and parts of the code.

**Cause.** The count is only in the relays' memory.

**Right.** A query moves little more than it declared.

**What was weighed at first.** Relays could refuse a query that is older than all of them. But then a restart of a route would fail every honest query on it, which is worse than one more allowance.
They could store their counts, and `LineSpending` with them. A relay has no folder today, so that needs one from `configure`, a volume on Kubernetes, and a write before bytes are sent.
The ledger could hold the counts, but that is a new record, and a read would then wait for the cell.

**Fix.** The last of those, but for one record for each site, and not for the counts. A relay [claims its site's allowance in the ledger](../claimed-allowances.md) under a name that it forgets with its count, so after a restart it answers 402. Over free links it claims nothing, and a restart there costs nobody money.

**Tests.** `AllowanceAfterFaultsTest.aRestartOfEveryRelayOnTheRouteGivesNoNewAllowance`, whose query now has a bill, and `RelayMoneyIT.aRestartOfTheRoutesRelaysGivesNoNewAllowanceAndAReplacementReadsOn`.
