# NEW2221. A growth in the first half second of its owner's loss gives up its long promise

Status: open

A query with `lease_s` 600 runs at another cell's site, and that cell is lost. Before it is missed, the query grows within what was lent ahead. The replacement has 87 s, and ends unless the owner returns by then. Its holder is told that truly, and nothing is overbooked.

**Found by** a model's reading of the fix for [NEW231](bug-NEW231-shrink-just-after-a-loss.md), of which it is the rest. It was then shown on real processes.

**Cause.** A replacement is logged before its pin is asked for, and the lost owner grants none for the larger amount.

**Left to try.** Get the pin before the replacement is proposed.

**Expected failure.** `testing/bugs/run --scripts NEW2221`.
