# After `cell add`, agents forgot what they had seen

Status: fixed

Found by a tester that was a model, on real processes. After `cell add` and `configure --join`, the power failed and one agent stayed dark, and the sound cell stayed down. With the replicas' machines rolled back
instead, the cell served, an admitted ID read 404, and its site was admitted again.

**Cause.** A node stored [its sightings](bug-OP18-old-disk-beside-an-empty-one.md) under a digest of its founding, so as not to hold them against another cluster. But an agent is given the newest cell's founding.

**Fix.** Each line also has its founding's version, and a node with a later founding takes it up. A cluster's first founding has the lowest version, so a new cluster still takes up nothing, and its first write drops the old lines.

**Set aside.** Writing the file anew when a running agent takes the new configuration. That misses an agent that is stopped at the time.

**Test.** `SightingsTest.anAgentRemembersThroughTheNewFoundingThatAnAddedCellBrings`.

**Rerun.** Both cases hold: the sound cell comes back, and the rolled-back one stops.
