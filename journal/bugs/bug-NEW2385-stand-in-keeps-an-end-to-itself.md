# NEW2385. A busy Python holder did not hear of its cancellation

Status: fixed

A holder whose calls keep the interpreter's lock passed `check()` 16 s after its query was cancelled, and its room released.

**Found by** a tester that was a model, as a lead with no script.

**Cause.** The stand-in heard of the end, or of another holder, and only stopped renewing. The holder went on until its last promise ran out.

**Fix.** The stand-in writes what it heard into the memory that they share, where `check()` reads it. The holder says there when it is replacing the query, since that completes the old one.

**Test.** `test_processes.py`: `test_a_holder_hears_of_an_end_that_only_its_stand_in_saw` and `test_a_stand_in_does_not_take_a_replacement_for_an_end`.

**Limit.** The stand-in first asks after half of the lease, where the holder would have after a third.
