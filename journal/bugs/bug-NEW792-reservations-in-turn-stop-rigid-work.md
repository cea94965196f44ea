# NEW792. Reservations that never overlap stop rigid work

Status: fixed

A rigid job had 55 of a site's 100 cores. Queries of 40 ran there one after another, from two cells in turn, and the job was stopped. Found by a tester that was a model.

**Cause.** `SiteReservations` adds up each cell's latest report. A release is told only by the cell's next probe, so until then an ended query counts beside another cell's new one.

**Fix.** One cell's committed figure stops a job at once. A sum over cells does so only if each cell has held its part through all its reports of the last second. Cells report every 0.2 s where rigid work runs.

**Test.** `NeedlessStopsTest`, `RigidWorkTest`.
