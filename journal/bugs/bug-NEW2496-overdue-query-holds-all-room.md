# NEW2496. All free room is held once the query that is waited for is overdue

Status: open

Two testers that were models found it on real processes, at another cell's site. Of 320 cores, 160 were in use and 256 were waited for. A query of 30 was refused with "0 cores free", where 64 should go to anyone.

**Cause.** A hold's start is fixed at its plan, but an overdue query's expected end keeps moving later. The next review then counts on no release, and holds all that is free.

**Wrong guess.** That the owner and the borrower each held the amount. With a query that was not overdue, the simulation did not show it.

**Cure, not tried.** The review could move the start too.

**Expected failure.** `WaitersTest.noMoreRoomIsHeldOnceTheRunningQueryIsOverdue`.
