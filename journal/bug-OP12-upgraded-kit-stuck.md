# An upgraded kit refused a topology with a budget

Status: fixed

Found by a tester that was a model. `configure` said "Finish the upgrade" for a file that the cluster had taken.

**Cause.** A kit never hears of upgrades, and checked the file against the level that it was made at.

**Fix.** It leaves that check to the cluster.

**Test.** `KitTest.aKitOfTheFirstReleaseTakesABudget`. Its first case has not been run again yet.
