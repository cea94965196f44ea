# NEW2003. A restarted cell let leases run out while it refused their renewals

Status: fixed

Found by a tester that was a model. With another cell down, a cell was restarted under a lease of 2.5 s. The first renewal that it answered was `expired`.

**Cause.** Such a cell answers nothing for up to 3 s, while it asks the others whether its data is the latest. Its lease time went on.

**Fix.** It writes no ticks during that wait.

**Test.** `RestartedCellTest`.
