# An upgraded kit refused a topology with a budget

Status: fixed

Found by a tester that was a model. `configure` said "Finish the upgrade" for a file that the cluster had taken.

**Cause.** A kit never hears of upgrades, and checked the file against the level that it was made at.

**Fix.** That check is gone, since no node of level 0 runs beside this release.

**Test.** `KitTest.aKitOfTheFirstReleaseTakesABudget`.

**Rerun.** The case upgrades one node at a time from 0.1.0, which is now refused. A copy keeps the kit of 0.1.0, and rolls its cluster to 00a83f6 and then to this release. It holds, and fails if it stops at 00a83f6.
