# NEW2224. A day's lease that has ended withholds other queries' room after a fence

Status: fixed

A site moves to a cell that has borrowed it for short leases, and for one of a day, which then ends. That cell is fenced. The short leases' room stays withheld for a day.

**Found by** a tester that was a model, on real processes. The fix for [KN27](bug-KN27-old-owner-ends-leases.md) caused it.

**Cause.** The lender was told the longest lease once, when the loan was signed over.

**Fix.** Each second the borrower looks whether that figure has fallen, logs the lower one, and tells the lender. A replacement that is longer again needs the lender's pin.

**Test.** `LostPartiesTest.aLongLeaseThatHasEndedSinceTheMoveDelaysNoFence`.
