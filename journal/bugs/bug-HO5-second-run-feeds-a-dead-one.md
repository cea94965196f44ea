# HO5. A waiting `run` that is killed and started again has the dead process admitted

Status: fixed

A `run` waits for a whole site, with `lease_s` 3600, and is killed. The same command is given again, and the site is freed. The second exits with 75, the job never runs, and the idle site is held for the hour.

**Found by** a tester that was a model, on real processes.

**Cause.** `QueryHandler` counts any submit under the ID as asking for the waiting query, also one that can only get 409.

**Fix.** Only a request that would be given the decision counts as asking. Once a named query's holder is given up, and another holder has submitted the ID, the leader forgets the first query, as an election would, and starts the second.

**Cost.** The second starts at the back of the line. If the room comes in the few seconds before the first is given up, it still goes to the dead process, as for any waiter that dies.

**Test.** `WithdrawalsTest.roomGoesOnlyToAHolderThatAsks` and `anotherHoldersOpenRequestTakesOverFromOneThatHasGone`.
