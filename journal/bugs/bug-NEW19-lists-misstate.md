# Lists called a healthy cell missing, and left out cancelled waiters

Status: fixed

Found by a tester that was a model. Sixty lists at once, or a date in the year 999,999,999, gave 200 with the cell in `missing_cells`. A cancelled waiter was on no list.

**Cause.** Any answer but a page counted as silence, and a cancellation was recorded without its query.

**Fix.** A busy cell gives 429, and such a date 400. The leader records a waiter's query in its rejection, with an entry that every release applies.

**Test.** `TopologyTest.refusalsThatAreNoLongerKeptAreNotCalledNone`, `TopologyTest.aBusyCellIsNotCalledMissing`, `LeaderTest.cancellingAWaitingQueryAnswersItsSubmitter`. Its case was run again on real processes, and holds.

Cancelled waiters now count as refusals, with the reason `cancelled`, in `activity` and `usage`.
