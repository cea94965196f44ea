# A backup from between two restores was trusted

Status: fixed

Found by a tester that was a model, on real processes. A sole cell was restored twice from one backup, and one replica then from a backup taken between the two. It led, and an admitted ID read 404. If that backup
had a later term, both sound replicas exited instead.

**Cause.** Raft takes two entries of one term and index for the same, which is true only within one history. Both overrides went on in the same term. NEW22, NEW31 and [NEW39](bug-NEW39-old-backup-of-another-cluster.md) each looked for one sign
of a foreign folder, and trusted the rest. A backup of a drill's clone is the same case.

**Fix.** The rule is turned round, in `Provenance`. Records without a seal count only if a sealed or running replica knows the [stamp](bug-J2-late-witness.md) of their last term. Otherwise the others take that folder for empty,
and its replica moves the records to `unproven-*`, opens Ratis anew and is refilled. At an override the longest log is the one that others are held against.

Sealed folders are never given up unasked. Two that have different stamps for one term do not hear each other. A folder with a term that most of the cell cannot have missed makes the starting replicas wait, and say why.

| option | why not |
| --- | --- |
| A block of terms from the date | It rests on the date, and does nothing for a clone or a twin. |
| Refill every unsealed folder | A backup or a moved folder would save nothing. |
| Exit, and ask for an empty folder | A true backup of the last release often has no stamp that is still known, and must restore a replica. |

**Tests.** `RestoreTest.aBackupFromBetweenTwoRestoresIsSetAside`, `RestoreTest.anOverrideOnBackupsOfTwoClustersGoesOnWithOneHistory`, `ProvenanceTest`.

**Rerun.** It holds: the admission is kept.

**Cost.** A replica's status has up to 64 terms more, about 2 KB. A true backup that nobody can vouch for costs a whole refill, and its disk space until the operator deletes it.
