# NEW2322. A read or a repeated complete shows a release before its pin is gone

Status: fixed

It is the rest of [KN39](bug-KN39-borrower-lost-after-a-release.md), found by a model's reading of that fix, and shown in the simulation only. If the borrower is lost just after such an answer, the room stays withheld for the whole lease.

**Cause.** Only a request that arrived before the release waited for the owners.

**Fix.** `EndedPins` goes by the committed release, and every answer about that ID waits.
The limits are as before: it does not wait for a silent owner, for over 1.5 s, or across a change of leader. That is [NEW2484](bug-NEW2484-new-leader-shows-a-pinned-release.md).

**Test.** `LostPartiesTest.theRoomComesBackIfItsBorrowerIsLostJustAfterAnotherRequestHasShownTheRelease`.

**Cost.** A read of a long lease that has just ended or been replaced can take one more round trip.
