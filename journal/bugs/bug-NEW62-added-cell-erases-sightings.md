# After `cell add`, agents forgot what they had seen

Status: fixed

Found by a tester that was a model, on real processes. After `cell add` and `configure --join`, the power failed and one agent stayed dark, and the sound cell stayed down. With the replicas' machines rolled back
instead, the cell served, an admitted ID read 404, and its site was admitted again.

**Cause.** A node stored [its sightings](bug-OP18-old-disk-beside-an-empty-one.md) under a digest of its founding, so as not to hold them against another cluster. But an agent is given the newest cell's founding.

**Fix.** Each line also has its founding's version and a hash of its resources. A node takes it up if its own founding is later, and begins with the same resources, since that list only grows.

**A wrong first fix.** It compared only the versions. A new tester joined a pilot cluster's machines to another cluster, and their old sightings stopped its sound first cell. `aMachineThatJoinsFromAnotherClusterBringsNothingAlong` shows that.

**Limit.** A cluster whose first sites, links and quotas have the very names of an earlier one's on the same machines is taken for it. Delete every `NAME.seen.found` before founding it, as for the same topology.

**Set aside.** Writing the file anew when a running agent takes the new configuration. That misses an agent that is stopped at the time.

**Test.** `SightingsTest.anAgentRemembersThroughTheNewFoundingThatAnAddedCellBrings`.

**Rerun.** Both cases hold: the sound cell comes back, and the rolled-back one stops.
