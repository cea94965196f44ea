# A restore never ends if the longest backup is on a replica with no vote

Status: open

Found by a tester that was a model, on real processes. A cell grew from three replicas to five, and was restored from backups that differ and date from before it grew. The longest was on the fourth replica. The override exited 0, and the voters said for ever "its log has yet to reach" that log's end. More overrides and a restart did not help. No record was lost. With the longest backup on a voter, or the same backup on all five as the runbook says, the cell served.

**Cause, by reading.** `Recovery.highest` takes the floor from every replica that answers. Only the fourth reaches it, and `Growth.guardNonVoter` pauses its elections. The voters neither stand nor vote below the floor.

**A test had shown it.** `RestoreTest` could meet this case by chance. Commit 79d994e5 changed the order of its backups so that it misses the case, and recorded no bug. That was wrong: the fault was the system's.

**Not tried.** At an override, the replica with the longest log could refuse the order if that log gives it no vote, as could any replica that hears of it, and name the folder to copy to a voter. To end by itself, the restore would have to hand that log to a voter before the floor is learned. Taking the floor from voters alone is no fix, as it would drop records that the override promises to keep. There was no time to change recovery safely.

**Test.** `RestoreTest.theLongestBackupMayBeOnAReplicaThatItsLogDoesNotMakeAVoter`, as an expected failure.
