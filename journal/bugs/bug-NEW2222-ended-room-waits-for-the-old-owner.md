# NEW2222. With the old owner lost, an ended query's room stays withheld

Status: fixed

A site moves, and its old owner is lost. A third cell ends 99 cores there, and keeps 1. All 100 stay withheld until that one ends too.

**Found by** a tester that was a model, on real processes. It is the rest of [KN27](bug-KN27-old-owner-ends-leases.md).

**Cause.** The heir lowered the lost lender's last figure only by a lapse, or once the borrower held nothing.

**Fix.** It also goes by what the borrower says that it uses, as it does once the lender is fenced.

**Test.** `LostPartiesTest.roomThatEndsWhileTheOldOwnerIsLostIsFreeAtOnce`.
