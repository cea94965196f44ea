# PU2. `history` wrote a slowed query's time on the clock as its work

Status: fixed

**Found by.** A tester, which is a model.

**How it showed.** A query did 5 s of work at a quarter speed. Its `runs_s` was 20, and it missed its deadline in the replay.

**Cause.** `HistoryImport` took the time from admission to release, whatever the floor.

**Fix.** It takes the holder's `full_speed_s`, or else the floor and the granted spare. A released query is kept for two minutes of history, since a site tells of spare late. One that was stopped, was cut by `max_run_s` or gave up gets its planned time, and at least 2 s more than it had.

**Test.** `HistoryImportTest.aSlowedQueryRunsForItsWorkAndNotItsTimeOnTheClock`, `aQueryThatWasStoppedNeedsMoreThanItHad`, and `ReplayAgreesIT`.

Reading the same code showed [NEW5181](bug-NEW5181-replaced-slowed-query-is-missed.md).
