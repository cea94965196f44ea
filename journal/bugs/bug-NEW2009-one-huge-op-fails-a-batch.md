# NEW2009. One op that was past the parser's limits got a whole batch a 400

Status: fixed

Found by a tester that was a model. A label's name of 60,000 characters, a number of 2,000 digits, a nesting of 1,100 or bytes that are no UTF-8 fail every op of the batch. Nothing is recorded or lost.

**Cause.** `JsonList.split` reads the whole body with Jackson's default limits.

**Fix.** The list is split on a copy in which the entries' texts, and all that is nested over 100 deep, are blank. Numbers may have any length there. Each op is then read with the usual limits, and fails alone. A body whose outline is no JSON is still refused whole.

**Not chosen.** Lifting the limit on nesting would let one body take a gigabyte of heap.

**Tests.** `BatchSplittingTest`.

**Cost.** One more copy of each batch's body, while it is split.
