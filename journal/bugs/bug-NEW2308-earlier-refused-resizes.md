# NEW2308. `history` leaves out a refused resize that another followed

Status: fixed

It is what [NEW2306](bug-NEW2306-history-drops-refused-resizes.md)'s fix leaves. The command says how many, but a replay counts fewer refusals than the cluster did.

**Cause.** A line of a trace names the ID that it replaces. If a replay admits the earlier resize, that ID is gone.

**Fix.** Every refused resize has a line. A replay's client, in the baselines too, replaces whichever ID of the line it holds, and waits for one resize's answer before it sends the next. That caused [NEW2540](bug-NEW2540-refused-resize-loses-later-stages.md).

**Test.** `HistoryImportTest.aLineGoesOnFromWhicheverRefusedResizeAReplayAdmits`, and `BaselinesTest.aSecondResizeOfOneIdTakesThePlaceOfTheFirst`.
