# NEW792. Reservations that never overlap stop rigid work

Status: open

A rigid job had 55 of a site's 100 cores. Queries of 40 ran there one after another, from two cells in turn, and the job was stopped. Found by a tester that was a model.

**Cause.** `SiteReservations` adds up each cell's latest report. A release is told only by the cell's next probe, so until then an ended query counts beside another cell's new one.

**Why it is open.** A report at each release would only narrow the gap, since it races with the other cell's probe. The site would have to await a later report from every cell before it stops a job.
Only 0.5 s of the 3 s for taking spare back is left for news to travel, and a late urgent query is worse. Neither was tried.

**Test.** `NeedlessStopsTest.rigidWorkOutlastsTwoCellsReservationsThatFitBesideItInTurn` is expected to fail.
