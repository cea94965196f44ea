# Two cells that raced for an idle quota were both refused

Status: fixed

Two borrowers each asked for 60% of an idle quota at once, and neither got it.

Found by a tester that was a model, on real processes.

**Cause.** Each held half as its standing share. Each was told that the other used its half, so both gave up, and then both tried again.

**Fix.** A borrower says how much of its need is still lacking. The first in the owner's line is not told of the parts that later ones hold for such bookings, so only those give up (`Lender.yieldedTo`).

**Test.** `LateNewsTest.ofTwoCellsThatEachHoldAPartOfWhatTheyNeedOneIsAdmitted`.

**Run again.** The tester's script holds on real processes.
