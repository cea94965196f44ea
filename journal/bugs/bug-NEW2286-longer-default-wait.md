# NEW2286. `what-if` on a history understates the gain of a longer default wait

Status: fixed

A query was refused after its tenant's default wait of 20 s. `what-if --edited` raises that to 60 s, and the query gets none of the further 40 s.

**Found by** the model that fixed [NEW2284](bug-NEW2284-history-opts-out-of-waits.md), by reading.

**Cause.** A trace cannot say that part of a wait is used up, so `history` takes the whole wait away.

**Fix.** A line states `waited_s`, and its query stays as it was asked. The replay, the baselines and the bound take that off whichever wait applies.

**Test.** `HistoryImportTest.aReplayGivesOnlyWhatIsLeftOfAWait`.

**Cost.** Release 0.4.0 cannot read such a trace.
