# An override at a replica that the backup did not know left the cell stopped

Status: fixed

Found by a tester that was a model, on real processes. A cell of five was restored from a backup of three, and the override was run at the fourth.

**Cause.** The override moves the cell to a new block of terms, by which witnesses are given up. A replica that is not a voter cannot save a term, so the others never heard of it.

**Fix.** A replica reports its floor's term, saved or not, and says that it accepts a loss only once it does.

**Test.** `RestoreTest.theOverrideMayBeGivenAtAReplicaThatWasAddedAfterTheBackup`.

**Rerun.** It holds, once.
