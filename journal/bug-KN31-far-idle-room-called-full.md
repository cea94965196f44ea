# KN31. Over long round trips, idle room at a third cell is called `no_capacity`

Status: open

Round trips take 600 ms or more, and there is no fault. A query with no `max_wait_s` asks for idle room that must first be recalled from a third cell. Its ID is rejected as `no_capacity`.

**Found by** a model's reading of the journal, the manual and parts of the code.

**Cause.** The decision is due before the loan can come. [J17](bug-J17-late-loan.md)'s fix changed only the reason.

**Right.** It is admitted, or left undecided. No fix was tried.

**Expected failure.** `FalseRefusalsTest.idleRoomThatIsOnLoanFarAwayIsNotCalledFull` reproduces it in the simulation. It was not run on real processes.
