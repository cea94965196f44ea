# MA39. A reboot of every replica during an outage of the store stops the cell

Status: open

Found by a model's reading, and then run. With whole disks and a grace of a day, renewals and new queries get 503 until the store is back.

**Cause.** The grace is counted by the machine's uptime. After a reboot, a replica cannot tell a minute without power from a week in which the cell was restored.

**Options,** which were argued, and not built:

- Go by the date. A clock that has lost its time would let a replaced cell renew leases.
- Let a node that has not rebooted say how much time has passed. That needs a new message, and does not cover a power cut of every machine.
- A command by which the operator vouches that no restore has begun.

**Test.** `ArchiveGraceTest.aCellServesAfterARebootOfAllItsReplicasWhileItsStoreIsDown`, a known bug.
