# NEW2009. One op that is past the parser's limits gets a whole batch a 400

Status: open

Found by a tester that was a model. A label's name of 60,000 characters, a number of 2,000 digits, a nesting of 1,100 or bytes that are no UTF-8 fail every op of the batch. Nothing is recorded or lost.

**Cause.** `JsonList.split` reads the whole body with Jackson's default limits.

**Test.** The expected failure in `BatchSplittingTest`.
