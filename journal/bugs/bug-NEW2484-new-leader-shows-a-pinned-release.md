# NEW2484. A new leader shows a long lease's release before its pin is gone

Status: open

It is what [NEW2322](bug-NEW2322-read-shows-a-release-early.md)'s fix leaves. A model found it by reading, and it was shown in the simulation only.

A cell releases a long lease on another cell's site. Its leader changes before the owner has heard, or the owner cannot hear it. The release is answered, and the cell is then lost.
The owner withholds the room until that lease would have ended, or until a fence. Nothing is overbooked.

**Cause.** Only the leader that logged the release knows that its answer should wait.

**Weighed, and not built.** An old leader that answered 503 would gain nothing, since the next answers the repeat at once. A new leader would have to hold back every answer about an ended ID until each owner has granted it a term, which lengthens every failover.
That would only delay the answer. No rule gets the news to an owner that is cut off.

**Expected failure.** `LostPartiesTest.theRoomComesBackIfItsBorrowerIsLostJustAfterANewLeaderHasShownTheRelease`.
