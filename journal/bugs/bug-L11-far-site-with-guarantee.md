# A whole idle site with a guarantee was unreachable from afar

Status: fixed

With 400 ms between regions, a query for all of such a site was `unreachable` eight times of eight.

Found by the simulation, and then shown on real processes by a tester that was a model.

**Cause.** The pool and the site were borrowed one after the other, which took longer than a query has.

**Fix.** All that a booking lacks is asked for at once (`Earmarks.book`).

**Test.** `AbsentCellTest.aSiteAndItsPoolAreBorrowedInOneRound`.

**Run again.** `faults far-pool` takes its steps on real processes, and passes.
