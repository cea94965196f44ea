# NEW2001. A replacement gets a whole new allowance for next to no bill

Status: fixed

Found by a tester that was a model. A tenant's budget pays for 15 MB. It declares 10 MB over an hour, reads them through the relays in a second, and after the 402 replaces the query with one for the next 10 MB.
After twenty turns, 200 MB have crossed the link, and 10 MB are billed. Any early resize of a query that used spare bandwidth is billed too little in this way.

**Cause.** The ledger credits a replacement with what cannot have moved at the reserved rate, but relays also give spare bandwidth. They count traffic by ID, so the replacement starts from zero.

**Fix.** From feature level 4, a lease that was partly paid by its predecessor names the first query of its line, and what the line has been billed in all.
A relay prices each read by its query's bill and links, and holds the whole line to 1.25 times that sum. A line that moves to another site is [NEW2265](bug-NEW2265-line-renews-its-allowance-elsewhere.md).

**What lost,** by argument. To carry the old query's count of bytes over would refuse bytes that were billed again. To give each lease only its own credit would make the relay walk a line, whose middle it may never have seen.

**Cost.** The lease and its stored form have one more field. A replacement after a 402 must declare what was read on spare, as well as the rest.

**Tests.** `PermitsTest`, and `ResizeTest.aReplacementsLeaseSaysWhatItsLineWasBilled`.

**Later.** [Claims in the ledger](../claimed-allowances.md) replaced this fix, and `RelayMoneyIT` its tests of relays.
