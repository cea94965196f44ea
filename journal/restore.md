# Restoring a cell as a new generation

## The problem

A destroyed cell's decisions were gone: after its fence, each of its IDs got 410. A cluster's only cell could not be fenced at all. Its operator had to start it on a backup
and accept that answered IDs would be decided again.

## The design

| option | verdict |
| --- | --- |
| Replay the archive into the old cell, and resume its log | The last seconds' IDs would be decided again, and loans' counters would go back. Not built. |
| Keep the cell's name and number, and add a generation to IDs, loans, fences and gossip | Every table that is indexed by cell needs a second key, and a fence must become undoable. Not built. |
| **A fence and a `cell add`, and one more fact in the configuration** | Built. Withholding, loans, budgets and `@SITE:N` needed no change, and there is no new record in the log. The cost is a new name for the cell. |
| Let any living cell take over the history | One more case to get right, for a region that is not rebuilt. `--sites` and `cell move` cover it. Not built. |

The configuration states the archive's last event. Reading to the archive's present end would be simpler, but an old leader that is only cut off goes on uploading, and an ID would get 410 and later 200.
The stated end also turns a truncated archive into a 503, where it would have been a false 410.

Nothing is copied into the new cell's history. Its leader fetches the archive's exact index, at 27 B a decision, into `scratch/`. So checkpoints and refills know nothing of restores,
but each leader fetches the index again after a restart. The 8 B hashes that a replica keeps of its own archive would be smaller on disk, though no quicker to fetch.

## Leases that the archive leaves open

Such a lease may have been completed in the lost seconds, or its holder may still run. No `Lease.State` says "unknown".

- `expired` at once tells a watcher that the holder has stopped, while it is still promised time. That is now a planted bug.
- 410 hides a decision that the archive has.
- `held` with no time, and `expired` once the new cell has waited for old queries, was chosen. That wait was an option, until the [grace](grace.md) replaced it.

The simulation's eighth seed found a fault in it: after a second restore, lease time starts again, and an expired lease was no longer expired. The third generation cannot know what the second had said, so it gives 503 until the time has passed again.

## An old generation that comes back

I first thought that gossip would tell it of its fence, as it does after `fence`. It does not, in two cases. `configure --join` takes fenced replicas out of every node's peers and revokes their certificates.
And an only cell ignores gossip from a cell that it has never heard of. So the restore also leaves a mark in the archive, which the leader looks for before each upload, and each replica at its start, every second, and [after a pause](bugs/bug-NEW720-woken-cell-renews.md).
Agents also stop answering its probes. A cell that reaches nothing but its own clients cannot be told, so it stops by itself when its [grace](grace.md) ends.

## Tests

`Simulation.restoring` loses up to three cells in a row, with an archive that lacks up to 2 s, and `ArchivedIdsStay` judges the answers. `faults restored` kills the command once, and wakes the old replicas.
`RestoreIT` restores an only cell twice. There is no Spin model: the protocol between cells is that of `ownership`.

A restore of a large history has not been timed.
