# KN18. Another cluster's old sightings stop a sound cell

Status: open

A pilot cluster's machines keep their `NAME.seen.found` files from below feature level 3. They are used for a new cluster whose first sites, links and quotas have the same names. The old sightings stop the new cell.

**Found by** a model's reading of the journal, the manual and parts of the code.

**Cause.** `Sightings` takes a line with no cluster ID even if its own founding has one. It is the rest of [NEW62](bug-NEW62-added-cell-erases-sightings.md).

**Right.** Another cluster's sightings are ignored. No fix was tried.

**Expected failure.** `PilotSightingsTest.aClusterThatWasFoundedWithAnIdTakesNoSightingWithoutOne` reproduces it in a unit test. It was not run on real processes. It shows that the old sighting is taken, and does not go on to the stop.
