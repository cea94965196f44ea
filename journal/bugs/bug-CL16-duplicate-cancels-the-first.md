# CL16. A duplicate `run` cancelled the first one's query

Status: fixed

**Found by.** A tester that was a model.

**How it showed.** Two `run`s of one ID waited. SIGTERM to the second had the first rejected for good.

**Cause.** Withdrawing cancelled any undecided ID. Python's did too.

**Fix.** `GET /v1/queries/ID/query` now answers for a waiting query as well. Both clients, and so `run`, cancel only if its
holder's label is their own.

**Test.** `HolderTest.aDuplicateThatIsCalledOffLeavesTheFirstInLine`, and the case 'a twin is stopped' of `test_holders_life.py`.

**The first case again.** Its script holds on real processes: the first runs.

**Cost.** A leader of the last release cannot say whose query waits, so a stopped caller then leaves it in line. An ID that the
leader does not know is still cancelled, since the caller's submit may be on its way. So a duplicate that is stopped just after an
election, before either has asked again, can still spend the ID.
