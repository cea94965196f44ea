# A replica on a backup from before an override never caught up

Status: fixed

Found by a tester that was a model, on real processes. A sole cell was restored from Monday's backup. A replica that was later restored from Tuesday's waited for ever.

**Cause.** Its checkpoint held entries that the cell had given up, and Ratis never goes back before a checkpoint. By my reading, a leader whose log began at the right place could even have fed it, on the wrong state.

**Fix.** A rightful leader never has a later term at an index that a replica has applied. A replica that sees one exits, and names the cure. It does not empty itself, since those records may be the only copy.

**Test.** `RestoreTest.aBackupOfWhatWasGivenUpIsThenRefused`.

**Rerun.** It holds, once: the replica exits.
