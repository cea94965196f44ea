# NEW78. While an owner held room, another cell's query could not be replaced at its own size

Status: fixed

Found by a tester that was a model, on real processes. A full site ran 80 cores of a borrower and 20 of its owner, where a query of 80 waited. The borrower's replacement of 20 cores by 20 was refused as `no_capacity`.

**Cause.** A fix for [NEW113](bug-NEW113-held-room-between-cells.md) reported what the hold lacked as in use by others. The borrower's sum was then over the capacity, so taking the old query out freed nothing.

**Fix.** That change was undone, and NEW113 was later fixed in another way.

**Test.** `LineAcrossLeadersTest.aQueryIsReplacedAtItsOwnSizeWhileRoomIsHeld`.
