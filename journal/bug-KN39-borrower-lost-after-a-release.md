# KN39. A borrower that is lost just after a release withholds the room for the whole lease

Status: open

A day's lease at a borrowed site is completed, and the borrower is lost within 0.1 s. The room stays withheld for the day, though its release was acknowledged.

**Found by** a model's reading of the journal, the manual and parts of the code.

**Cause.** The release is acknowledged before the owner hears that its pin has ended. It is the rest of [CE4](bug-CE4-stale-pin.md).

**Right.** The room is back with the loan, after about 92 s. No fix was tried.

**Expected failure.** `LostPartiesTest.theRoomComesBackIfItsBorrowerIsLostJustAfterTheRelease` reproduces it in the simulation. It was not run on real processes.
