# NEW79. A cell's small queries starved its own large one beside a long query of the site's owner

Status: fixed

Found by a tester that was a model, on real processes. The owner ran 55 of 100 cores for an hour, and a borrower streamed short queries through the rest. The borrower's query of 40 cores was refused as `no_capacity` after its whole wait.

**Cause.** A fix for [NEW113](bug-NEW113-held-room-between-cells.md) left the hold to the owner whenever others used more than the borrower. The owner judged by its own long query and declined, though the borrower's own ends were enough.

**Fix.** That change was undone, and NEW113 was later fixed in another way.

**Test.** `LineAcrossLeadersTest.aBorrowerHoldsRoomAmongItsOwnQueriesBesideALongOneOfTheOwner`.
