# KN39. A borrower that is lost just after a release withholds the room for the whole lease

Status: fixed

A day's lease at a borrowed site is completed, and the borrower is lost within 0.1 s. The room stays withheld for the day, though its release was acknowledged.

**Found by** a model's reading of the journal, the manual and parts of the code.

**Cause.** The release was acknowledged before the owner heard that its pin had ended. It is the rest of [CE4](bug-CE4-stale-pin.md).

**Fix.** The answer to `complete` or `cancel` waits until each owner has granted a term without that pin (`EndedPins`). It does not wait for an owner that is silent, nor for over 1.5 s, since the release is committed and a holder must be able to leave.

**Test.** `LostPartiesTest.theRoomComesBackIfItsBorrowerIsLostJustAfterTheRelease`, and `aReleaseIsAcknowledgedThoughTheOwnerHasJustBeenLost`. It was not run on real processes.

**Cost.** Ending a lease that has over 90 s left on borrowed room takes one more round trip, as its admission and renewals do.
