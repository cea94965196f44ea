# Pages of the waiting list skipped rows

Status: fixed

Found by a tester that was a model. 5 of 25 queries that waited throughout were on no page.

**Cause.** The cursor was a place in the line.

**Fix.** It is the date of a query's arrival. Across a change of leader, that rests on the two machines' dates.

**Test.** `ActivityTest.pagesOfTheLineSkipNobodyAsItMoves`. Its 3 cases were run again on real processes, and hold.
