# PU12. `history` gave a query that had missed its deadline the whole deadline again

Status: fixed

**Found by.** A tester, which is a model.

**How it showed.** A cluster refused five queries after 12 s of their 18. The replay of its history missed none.

**Cause.** `waited_s` was taken from `max_wait_s` alone.

**Fix.** It is taken from the deadline too. `history` gives such a refusal the wait after which its planned time no longer fits.

**Test.** `HistoryImportTest.aQueryThatWaitedOutItsDeadlineIsRefusedAgainUnlessThereIsRoom` and `ReplayAgreesIT`.

**What else was weighed.** Dating the query back to its arrival. Events do not record the wait, and a wrong guess would move the query to a time when there was room. For admitted queries the wait cannot be inferred at all: [NEW5180](bug-NEW5180-history-lacks-an-admitted-wait.md).
