# RP3. The report ranks a dearer change first, for the same gain

Status: fixed

For the CSV example of docs/import.md, the first advice adds five servers and $3.56. The second adds four and nothing, for the same gain.

**Found by** a tester that was a model.

**Cause.** `Remedies.best` sorts by the gain alone.

**Fix.** A tie is broken by the bill.

**Test.** `RemediesTest.ofTwoEqualGainsTheCheaperComesFirst`.
