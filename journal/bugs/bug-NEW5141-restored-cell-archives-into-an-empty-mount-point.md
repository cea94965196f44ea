# A restored cell begins its archive in an empty mount point, and stops once the share is mounted

Status: open

Rank 2: the whole cell stops, and the runbook has no repair. It takes one ordinary slip on a restore's new machines.

Found by a tester that was a model, on real processes, from an earlier tester's lead.

**The promise.** The runbook's commands restore a cell, and mend an archive that is behind: "mend the store or its keys. The leader catches up by itself." Old IDs get 503 only while the archive cannot be read (restore.md).

**Steps.**

1. One cell with a folder as its archive. Lose its replicas, and run `cell restore` and `configure --join`.
2. Take the steps while the new machines have the mount point, but not the share. All are ready, and `problems` is empty. Old IDs get 503: "the store has no generation".
3. Mount the share.

Now the leader says "this is not the store that the cell has archived in". Once the grace has run out, by default a day later, every ID gets 503, old and new, and no lease can be renewed.
The new generation's objects lie hidden under the mount. By reading, only copying them into the share mends it. Until then the cell cannot be restored, and a repeat of the first restore does not see that its heir has run.

**Cause.** `ArchiveWriter.begin` writes a first branch into any store if the log has no mark yet. The fix of NEW641 guards only later leaders. But a restored cell's founding names the generation that the store must hold.

**A cure to try.** Begin a restored cell's archive only in a store that has its predecessor's branch, and report `archive_behind` until then. For a cell that `cell add` makes, require something of the cluster's in the store, if another cell has archived.

**Script.** `testing/bugs/scripts/heir_in_an_empty_mount.py`. The control has the share mounted from the start.

It showed in 2 of 2 runs, and the control held.
