# NEW2328. Each site of one replacement may spend all that its line has left

Status: fixed

A model found it as what the fix of [NEW2265](bug-NEW2265-line-renews-its-allowance-elsewhere.md) leaves.

A query reads ahead on spare, and its replacement reads at several sites. Together they can pass the line's limit, by less than that one query's allowance. The excess counts against every later replacement, so it does not add up.

**Cause.** Relays ask each other only about a line's earlier queries.

**Tried.** Fixed shares by each site's part of the bill refused honest reads, and were undone. The sites would have to lend each other allowance as they read.

Next, each relay charged a read and then asked the query's other sites what they had charged. That held the limit on real processes, beside paused relays and those of 0.4.0.
But a tester that was a model showed that it refuses an honest query for good after a change of prices: each relay shares the bill among links by the prices that it knows, so their figures do not add up. It was undone.
The relays would have to tell each other bytes for each link, or take the links' worth from the lease.

NEW2265's fix adds up such figures too, for a line's earlier queries. No refusal from that has been shown.

**Fix.** Each relay [claims its site's allowance in the ledger](../claimed-allowances.md), and a claimed query gives its replacement no credit. So there is no remainder to share, and relays use no prices.

**Tests.** `RelayMoneyIT.aReplacementAtSeveralSitesPaysForEach`, and `AllowanceClaimsTest.aQuerysSitesShareWhatItsMaxUsdLeaves`.
