# KN18. Another cluster's old sightings stopped a sound cell

Status: fixed

A pilot cluster's machines keep their `NAME.seen.found` files from below feature level 3. They are used for a new cluster whose first sites, links and quotas have the same names. The old sightings stop the new cell.

**Found by** a model's reading of the journal, the manual and parts of the code.

**Cause.** `Sightings` takes a line with no cluster ID even if its own founding has one. It is the rest of [NEW62](bug-NEW62-added-cell-erases-sightings.md).

**Fix.** A node whose founding has a cluster ID takes only lines with that ID. Every new cluster has one.

**Test.** `PilotSightingsTest.aClusterThatWasFoundedWithAnIdTakesNoSightingWithoutOne`. It was not run on real processes.

**Cost.** An agent that has been off since before level 3, and is then given an added cell's founding, forgets what it had seen before the upgrade.
