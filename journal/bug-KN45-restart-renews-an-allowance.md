# KN45. Restarting the relays gives a query a new allowance

Status: open

Between two requests of a query, the reader's relay and each sender on the route restart. The query then has a whole new allowance, which no budget sees.

**Found by** a model's reading of the journal, the manual and parts of the code.

**Cause.** The count is only in the relays' memory.

**Right.** A query moves little more than it declared. No fix was tried.

**Expected failure.** `AllowanceAfterFaultsTest.aRestartOfEveryRelayOnTheRouteGivesNoNewAllowance` reproduces it on real relays in one process.
