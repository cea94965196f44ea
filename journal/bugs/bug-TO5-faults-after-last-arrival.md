# `replay` ignored faults after the last arrival

Status: fixed

A loss that should have ended after the last arrival never did, and a later one never began.

**Found by** a tester that was a model.

**Cause.** Only an arrival struck the faults before it.

**Fix.** The end of a replay strikes the rest while any query runs or waits, and goes on until they have been noticed.

**Test.** `ReplayLossTest.aLossEndsThoughNoQueryComesAfterIt` and `aLossBeginsThoughNoQueryComesAfterIt`. The first case holds.
