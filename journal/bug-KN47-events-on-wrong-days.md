# KN47. Events after an outage and a cut are put on wrong days

Status: open

A cell is cut off, after an outage in which all its nearby agents restarted. Its events are dated from the start of the outage, so reports put them on wrong days. `status` shows `date_in_doubt` only meanwhile.

**Found by** a model's reading of the journal, the manual and parts of the code.

**Cause.** No monotonic clock that it hears spans the outage, and too few sites vote on the date. It is the rest of [NEW310](bug-NEW310-early-dates-after-an-outage.md).

**Right.** Those events are corrected, or marked as in doubt. No fix was tried.

**Expected failure.** `LateDaysTest.anEventAfterAnOutageAndACutHasItsOwnDay` reproduces it in the simulation. It was not run on real processes.
