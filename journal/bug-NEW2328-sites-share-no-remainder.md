# NEW2328. Each site of one replacement may spend all that its line has left

Status: fixed

A model found it as what the fix of [NEW2265](bug-NEW2265-line-renews-its-allowance-elsewhere.md) leaves.

A query reads ahead on spare, and its replacement reads at several sites. Together they could pass the line's limit, by less than that one query's allowance. The excess counted against every later replacement, so it did not add up.

**Cause.** Relays asked each other only about a line's earlier queries.

**Fix.** A relay charges a read, and before it sends a byte asks the relays at the query's other sites what they have charged (`OtherSites`). So of two reads at once, at least one sees the other.
It asks only if the line has less left than the query's own allowances are worth. Each site keeps its 256 KiB of slack.

**What failed.** Fixed shares by each site's part of the bill refused honest reads, and were undone. Lending shares was set aside by argument: a lost answer would lose allowance.

**Cost,** only for a replacement at several sites whose line has read ahead. Each read waits for a round trip to the furthest other site, and once for 3 s if one is silent.
Two reads that fit alone but not together may both get 402. A refused read uses its links during that round trip. The answer between relays has one more header.

**Left.** A relay that is silent, has restarted or runs 0.4.0 counts as nothing, which is [NEW2320](bug-NEW2320-lost-relay-forgets-a-line.md).

**Test.** `MovedLineTest.theSitesOfOneReplacementShareWhatItsLineHasLeft` and `sitesThatReadAtOnceDoNotBothGetWhatIsLeft` run real relays, and failed without the fix.
The expected failure in `PermitsTest` now takes the refusal from the second step of a charge. `OtherSitesTest` covers a silent site.

**Run** on real processes. After 8 of its 10 MB, a query was replaced by one that read 4 MB at one site, and got 402 for 4 MB at the other. Reads within the limit passed, also while the other site's relay was paused, or it or the sender's ran 0.4.0.
