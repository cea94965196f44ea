# RS4. configure moved a voting standby together with another voter

Status: fixed

Found by a model tester. Two of three voters started empty, and the cell stopped.

**Cause.** Every standby at a retired site was placed anew, and only planned voters counted towards the minority that may move.

**Fix.** Standbys count too. One that does not fit stays, and `configure` says to run it again once the cell is ready. A refusal lost: it would block `--join` after the loss of a region that had two standbys of another cell.

**Test.** `ReplicaSitesTest.aStandbyCountsTowardsTheMinorityThatMovesAtOnce`.
