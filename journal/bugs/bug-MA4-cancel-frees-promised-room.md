# MA4. `tollgate cancel` gave an unlabelled query's room away at once

Status: fixed

**Found by** a model that read the manual, and shown on real processes. All of a site's cores went to a second query while the first holder had an hour of its promise left.

**Cause.** For a query with no label, an ending with no name is the holder's own, as the interface promises. The command sent those same bytes.

**Fix.** The command ends a query under the name `not the holder`, which from level 6 always takes [the path of another caller's ending](../confirmed-endings.md). The holder's next `complete` or `cancel` frees the room.
Below level 6 that name ends nothing, so the command reads the level first, and then sends the old request.

A new field in the body was the first idea. Nodes of 0.6.0 would answer it with 400 during an upgrade, and it would have to pass through batches and packed messages too.

**Cost.** Whoever submits and cancels from the command line must add `--holder 'no name'` to have the room at once. The tutorial and the Spark trial do.

**Test.** Six rows of `SupersededPromisesTest`, and `ClientCommandsIT.aCancelledQueryWithNoLabelKeepsItsRoomUntilItsHolderHasHeard`.
