# NEW39. Another cluster's backup from before the upgrade is trusted

Status: open

Found by a tester that was a model, on real processes.

Two clusters of the last release had one topology. One was upgraded, and a replica of it was restored from the other's backup. It led, and an admitted ID read 404.

**Cause.** NEW31's fix compares origins, which are set at feature level 2. `Participant.requireSameCell` passes a folder that has none. The two logs must have the same term at the backup's end.

**Not tried.** Refilling a folder that has records and no origin, or comparing the client ID of its last entry with the leader's.

**Expected failure.** `testing/bugs/old_backup_of_twin.py`.
