# NEW2265. A line of replacements can spend its bill once at each site

Status: fixed

A developer that was a model found it while fixing [NEW2001](bug-NEW2001-replacement-renews-its-allowance.md), of which it is the rest.

**Cause.** Each site's relay counts what a line has read by itself. So a query that reads all on spare, and is then moved, reads again on its credit.

**Fix.** A replacement's lease lists the sites where its line could read, and how many queries came before it. Before its first read, a relay asks the relays at those sites (`LineQuestion`), hop by hop, since only neighbours may call each other.
Each stops the earlier queries' reads, and says what they got.

**What failed.** At first, a replacement's sites shared what was left by their parts of its bill. A tester that was a model showed that this refuses an honest query at one site once another has finished. It was undone, which leaves [NEW2328](bug-NEW2328-sites-share-no-remainder.md).

**What lost,** by argument. No credit for a move would bill a query twice for data that it never read. Counting at the sender fails when the query also changes its copy.
Counting what was charged, and not what was delivered, would refuse a query that is moved in the middle of a large read.

**Cost.** The lease and its stored form have two more fields, and relays have one more request. A moved query's first read waits for a round trip to its earlier sites, or 3 s if one is silent.

**Test.** `MovedLineTest`, on real relays. It replaces the expected failure in `PermitsTest`, whose two sites could not talk. What is left is [NEW2320](bug-NEW2320-lost-relay-forgets-a-line.md).

**Run** on real processes, in a star whose tips have no links between them. Before, a query read its 10 MB at each of three tips for one bill. Now the second and third get 402, and a replacement that pays again reads.

**Later.** [Claims in the ledger](../claimed-allowances.md) replaced this fix, and `RelayMoneyIT` its tests of relays.
