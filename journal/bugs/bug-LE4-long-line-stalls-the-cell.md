# LE4. Completing a long line of replaced IDs stalled the cell

Status: fixed

Found by a tester that was a model. A query over six sites was replaced 4,000 times, and the old IDs were completed in one batch. Another tenant's renewal took 19 s.

**Cause.** Each completion read the whole line again, `Claims.max` was quadratic in the resources, and nothing bounded a line.

**Fix.** A line keeps its largest claims by groups of 64, `Claims.max` is linear, and a replacement gets 429 while 4,096 of its predecessors keep their room.
The ledger's results are the same, down to the order of its events, so this needs no feature level.

**What lost.** A bound of about 100, with no groups, is less code. But it would refuse a caller that resizes every few seconds under a lease of an hour, and lets the old IDs run out.

**Test.** `ReplacementLimitsTest.aLineHasABound` and `PredecessorsTest`.
