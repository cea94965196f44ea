# NEW3870. `faults archive` took an ID for archived while a replica still had it

Status: fixed

The run failed with "an archived ID gets a decision". It kills the store, restarts the cell, and expects 503 for the run's first ID.

**Found by** `faults archive`, seed 1, at 372f7f3c, on four cores of a full machine.

**Cause.** The scenario, and not the product. The ID got 503 six times from one leader. Then the lead went back to `ap-replica-1`, which gave the first decision, unchanged, from its own disk. It had 234 segments, against 9 at the leader before it. A deleted segment stays in a replica's checkpoints until two newer ones are saved, so a restart can bring it back, and a replica deletes nothing while the store is down. The other replica that had kept its segments was down to 7 within 30 s of the store's return.

**Fix.** Before it kills the store, the scenario requires that no replica's folder has a segment up to that ID's events. The demand for 503 is as before. The new check also fails if a replica never frees its disk, which nothing in the scenario checked.
