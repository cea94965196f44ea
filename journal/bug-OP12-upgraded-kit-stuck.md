# An upgraded kit refused a topology with a budget

Status: fixed

Found by a tester that was a model. `configure` said "Finish the upgrade" for a file that the cluster had taken.

**Cause.** A kit never hears of upgrades, and checked the file against the level that it was made at.

**Fix.** That check is gone, since no node of level 0 runs beside this release.

**Test.** `KitTest.aKitOfTheFirstReleaseTakesABudget`. Its case holds with a kit of 0.1.0, whose nodes were all stopped for the upgrade, waiting for level 2 in place of 1.
