# C4. A forked child ended its parent's lease

Status: fixed

**Found by.** A tester that was a model.

**How it showed.** A child that left the `with` block cancelled the query. One that called `check()` got a false `LeaseLost`.

**Cause.** The child had a copy of the reservation, without the thread that renews it.

**Fix.** Only the process that made a reservation ends it. The end of the promise is kept in shared memory, so a child sees its
parent's renewals, and its loss.

**Test.** `test_processes.py`: `test_a_forked_child_that_leaves_the_block_ends_nothing` and
`test_a_forked_child_sees_its_parents_renewals_and_their_end`.

**The first case again.** By its steps, with real forks and a scripted node, in the tests above, which fail on the last release.
