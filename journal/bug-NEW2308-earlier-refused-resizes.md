# NEW2308. `history` leaves out a refused resize that another followed

Status: open

It is what [NEW2306](bug-NEW2306-history-drops-refused-resizes.md)'s fix leaves. The command says how many, but a replay counts fewer refusals than the cluster did.

**Cause.** A line of a trace names the ID that it replaces. If a replay admits the earlier resize, that ID is gone.

**Cure, not tried.** A replay's client would replace whichever ID of the line it holds.

**Expected failure.** `HistoryImportTest.everyRefusedResizeIsInTheTrace`.
