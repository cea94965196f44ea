# NEW2200. An upgrade from 0.4.0 can bring a lapsed lease back

Status: fixed

Found by a model, as what the fix of [NEW2007](bug-NEW2007-upgrade-parts-every-replica-alike.md) leaves. In that bug's state, a lease ends with a lapsed loan, and no later record needs its room. After the upgrade it is `held` again, until its lease runs out.
An admission was also lost if more than four lines were in doubt in one checkpoint, or fewer beside over 600 leases, and only some of them were stale.

**Cause.** The checkpoint and the log are the same bytes, whether the old leader ended that lease or kept it. The loss came from trying only 15 readings, and going on when none of them fitted.

**Fix.** [Old data migrates once](../old-data-migrates-once.md), with every node stopped. A lease in doubt ends and keeps its room, so every logged admission fits.
Events after that lapse may be renumbered, which no rule can avoid, and the migration says so.

**What failed.** 0.5.0 searched up to 255 readings of the checkpoint for one that took the whole log, and stopped the replica if it found none. That caused [NEW2488](bug-NEW2488-cancelled-resize-stops-an-upgrade.md),
[NEW2492](bug-NEW2492-repeated-searches-stall-an-upgrade.md) and [NEW2495](bug-NEW2495-ready-before-its-search.md), and still picked at will where several readings fitted.

**Tried for 0.5.0,** by reading and argument.

- *Searching every reading.* The lines act through sums of their sizes, so that is a subset-sum problem.
- *Another witness.* The old process's working copy of its history had the release. But 0.4.0 writes that with no log, and does not flush it at a stop.
- *Asking a running replica of 0.4.0.* Its status has nothing of its ledger, and the checkpoint service gives only the same old checkpoint. Only its leader tells events, through the client API. An upgraded follower would have to compare those with its own before it may lead,
  and the old leader's stop is what makes it lead. So that would narrow the case and not close it. It was not built.
- *Refusing.* The leader could answer 503 for that ID until its lease has run out. That also stops the holder whose lease was rightly kept on its standing share, which is the likelier reading, since the other needs LE1 too.
  And it does not remove the wrong answer. One reading has a release event that the other lacks, so every later event has two numbers, of which clients have read one.

**Checked.** Another model accepted the last argument only for the lapsed lease in an upgrade with every node stopped.

**Test.** `LedgerMigrationTest`, `OldDataTest` on real logs, and `testing/upgrade/migrate` on real processes of 0.4.0.
