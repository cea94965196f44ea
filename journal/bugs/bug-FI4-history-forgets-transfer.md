# FI4. `history` lost the transfer and the peak of a query that shrank

Status: fixed

**Found by.** A tester, which is a model.

**How it showed.** A query moved 100 GB on 160 cores, and shrank to 10 cores and no transfer. `usage` billed $100, and the replay $0.

**Cause.** A line of replacements was written as one query, with its longest stage's demand.

**Fix.** Each admission is a line, which `replaces` the one before, so the replay bills and reserves as the cluster did. A stage runs 2 s past the arrival of the next, which ends it.

**Test.** `HistoryImportTest.aResizedQueryHasEachOfItsSizesInTurn`.

**Cost.** A resize counts as a query again, as it does in `usage`. If a replay refuses one stage, it refuses the later ones too, as `not_held`. The 2 s count towards a stage's weight in shares of work.

**What else was weighed.** One line at the peak would hold 160 cores throughout, and refuse what the cluster admitted.
