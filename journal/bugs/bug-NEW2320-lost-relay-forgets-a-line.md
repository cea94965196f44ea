# NEW2320. What a line has read at a lost relay is not counted

Status: fixed

A model found it as what the fix of [NEW2265](bug-NEW2265-line-renews-its-allowance-elsewhere.md) leaves.

A query reads ahead on spare bandwidth. Its relay is then lost, restarted or out of reach over the fewest links, and the query is moved. It reads again on its credit, which no budget sees.
A relay also forgets a line once 20,000 other queries have ended there.

**Cause.** Only that relay's memory has the count, as in [KN45](bug-KN45-restart-renews-an-allowance.md).

**Tried.** Only argued. To refuse the reads until that relay answers would stop every query that leaves a lost site, and would not cover a restart. Relays would have to log their counts in the cell before they send, and they have no identity of their own there.

A neighbour could answer for a lost relay, but not from its own counts. What it has sent includes bytes that were lost or whose reader left, so honest reads would be refused. What it hears was passed on misses the end of each read, and all of a small one.
So each relay would have to tell its neighbours its figure, for every query with a bill, and a moved query would ask all of them. That was not built. It would still fail when they are lost too.

**Fix.** A relay [claims its site's allowance in the ledger](../claimed-allowances.md), and a claimed query gives its replacement no credit. No relay asks another any more. The moved query is not refused at its relay, as the expected failure had it: it has paid again.

**Tests.** `RelayMoneyIT.aQueryThatIsMovedFromALostRelayPaysAgain`, and `AllowanceClaimsTest`.
