# MA45. Nearly full disks still fill, and the replicas then exit together

Status: open

**Found by** a model that read the manual, the journal and the code of 0.6.0.

Renewals and completions use up the reserve in the end, and all replicas fill at one pace. A disk that refuses writes while it reports room, as under a quota, ends its replica with no warning.

**Where it was admitted.** `journal/sick-nodes.md` (Left open), `docs/runbook.md`

**The code.** Code not traced. `runtime/replica/src/main/java/dev/tollgate/replica/raft/Sensors.java`, `runtime/replica/src/main/java/dev/tollgate/replica/raft/Checkup.java`.

**It takes** an ordinary fault that nobody mends.

**A cure to try.** Keep a ballast file, and count a refused write as a full disk.
