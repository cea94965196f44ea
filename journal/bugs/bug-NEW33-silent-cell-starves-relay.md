# A silent cell made a relay break other cells' reads

Status: fixed

With 300 queries of a lost cell at a relay, a healthy cell's read broke though its lease was renewed, and a cancelled one ran on for 12 s.

**Found by** a tester that was a model.

**Cause.** A token's calls to the cluster took turns in one queue, where each call about the lost cell kept its turn for 5 s.

**Fix.** They take turns by token and cell.

**Test.** `CutLinkTest.aSilentCellHoldsUpNoReadOfAnother`. The first case holds.
