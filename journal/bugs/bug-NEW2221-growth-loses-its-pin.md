# NEW2221. A growth in the first half second of its owner's loss gives up its long promise

Status: fixed

A query with `lease_s` 600 runs at another cell's site, and that cell is lost. Before it is missed, the query grows within what was lent ahead. The replacement has 87 s, and ends unless the owner returns by then. Its holder is told that truly, and nothing is overbooked.

**Found by** a model's reading of the fix for [NEW231](bug-NEW231-shrink-just-after-a-loss.md), of which it is the rest. It was then shown on real processes.

**Cause.** A replacement is logged before its pin is asked for, and the lost owner grants none for the larger amount.

**Fix.** A long lease that replaces a long lease, and borrows more, is listed with its owners while it is still being secured (`ReplacementPins`). It is proposed once all have granted that, with its pin right behind it.
If an owner falls silent first, the query is planned again, and is `unreachable` if it needs that owner. The old lease goes on. The owner of a quota counts too, unless the cell's use fits its standing share.

**Test.** `CosignersTest.aGrowthAtTheMomentOfItsOwnersLossKeepsALongPromise` stops the owner at eight moments around the request, and seven failed before. `aGrowthAtTheLossOfItsQuotasOwnerKeepsItsLease` shows that a quota had the same fault, for 5 s.

**Run again.** On real processes the growth is `unreachable`.

**Cost.** Such a growth is decided a round trip to the owners and their commit later. Its answer waited for that anyway. No format changes.
