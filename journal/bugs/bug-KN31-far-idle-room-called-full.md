# KN31. Over long round trips, idle room at a third cell is called `no_capacity`

Status: fixed

Round trips take 600 ms or more, and there is no fault. A query with no `max_wait_s` asks for idle room that must first be recalled from a third cell. Its ID is rejected as `no_capacity`.

**Found by** a model's reading of the journal, the manual and parts of the code.

**Cause.** The decision is due before the loan can come: a recall takes two round trips and four commits. [J17](bug-J17-late-loan.md)'s fix called that `no_capacity`, which says that the site is full.

**Fix.** It is `unreachable`, with a message that says where the room is. The manual now defines that reason as a cell that does not answer *in time*.
A query whose placements keep falling through until its time is up was also told `no_capacity`, without a look at the room. It is now planned once more. If it fits then, the reason is still false: [NEW2207](bug-NEW2207-lost-races-called-full.md).

**Weighed.** Admitting it later, or leaving it undecided, breaks the promise of a decision within 2 s. J17 tried that and took it out. With a `max_wait_s` it is admitted.

**Test.** `FalseRefusalsTest.idleRoomThatIsOnLoanFarAwayIsNotCalledFull`. It was not run on real processes.
