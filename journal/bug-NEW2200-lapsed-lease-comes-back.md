# NEW2200. An upgrade from 0.4.0 can bring a lapsed lease back

Status: open

Found by a model, as what the fix of [NEW2007](bug-NEW2007-upgrade-parts-every-replica-alike.md) leaves.

In that bug's state, a lease ends with a lapsed loan, and no later record needs its room. After the upgrade it is `held` again, until its lease runs out. No admission is lost, and nothing is overbooked.
An admission can still be lost if more than four lines were in doubt in one checkpoint, or fewer beside over 600 leases, and only some of them were stale. The same goes for a replica that had to settle on a reading early, unless another that took the admission later overrules it.

**Cause.** The checkpoint and the log are the same bytes, whether the old leader ended that lease or kept it. Even a renewal is logged either way. To end it would stop a holder that was promised its room.

**Tried,** by reading and argument. No code was changed.

- *Another witness.* The old process's working copy of its history had the release. But 0.4.0 writes that with no log, and does not flush it at a stop. A running replica of 0.4.0 could be asked, but none is left in an upgrade with every node stopped.
- *Refusing.* The leader could answer 503 for that ID until its lease has run out. That also stops the holder whose lease was rightly kept on its standing share, which is the likelier reading, since the other needs LE1 too.
  And it does not remove the wrong answer. One reading has a release event that the other lacks, so every later event has two numbers, of which clients have read one.

**Checked.** Another model accepted that only for the lapsed lease in an upgrade with every node stopped. Two things are left to try: ask a replica of 0.4.0 in a rolling upgrade, and refuse to start when too many lines are in doubt.

**Test.** The expected failure in `OldCheckpointReadingTest`.
