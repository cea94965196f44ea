# FI1. `advise` skipped the same minutes of every day, and dropped a copy that a nightly job needed

Status: fixed

**Found by.** A tester, which is a model.

**How it showed.** On a week with a job at 04:00, it replayed none of the seven nights, dropped their copy, and predicted no refusals.

**Cause.** Slices were ranked by their number times the golden ratio. A day has 144, a Fibonacci number, so a slice had nearly the same rank each day. Nothing checked the sample against the trace.

**Fix.** Each day now skips a step. That alone is not enough: a seventh of a week can still miss a nightly job, or count it twice. So the sample's bytes by table are compared with the trace's.
If over a tenth are wrong, and the trace fits in memory, all of it is replayed. Otherwise, a table with a kind of read that the sample has under half its share of keeps its copies, if they fit. A note says that the figures are estimates.

**Test.** `AdvisorTest.aNightlyJobHasItsTrueWeightAtAnyTimeOfDay` and `aCopyStaysIfTheSlicesMissItsReads`.

**A wrong first try.** The first case then kept its copy, but predicted 12% refused: the sample had one night, and the check on unseen traffic chose copies without it. Advice that changes nothing now predicts today's figures (`adviceThatChangesNothingPredictsNoChange`).

**Cost.** A week that is replayed whole takes about seven times the replaying. With a sample, some idle copies stay.
