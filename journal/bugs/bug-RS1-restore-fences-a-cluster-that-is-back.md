# RS1. A restore fenced a cluster that came back during its wait

Status: fixed

Found by a model tester. After a power cut, every node was ready again early in the wait, and the cell was fenced all the same.

**Cause.** If no node answered at the start, the command never asked again.

**Fix.** It asks throughout the wait and after it. It is also called off if [a new leader writes to the archive](../original-archive.md#what-a-restore-saw), which needs no node to answer.

**Test.** `RestoreCalledOffIT`.

**Cost.** One listing every 5 s. With no node left, the command spends its patience once more after the wait.
