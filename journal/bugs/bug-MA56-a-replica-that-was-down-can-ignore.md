# MA56. A replica that was down can ignore a downgraded one

Status: open

**Found by** a model that read the manual, the journal and the code of 0.6.0.

It does so until the downgraded replica restarts, so the cell has one voter fewer than it seems to.

**Where it was admitted.** `docs/upgrades.md` (Feature levels)

**The code.** Code not traced. `runtime/replica/src/main/java/dev/tollgate/replica/store/Starts.java`, `runtime/replica/src/main/java/dev/tollgate/replica/raft/ProcessCheck.java`.

**It takes** a downgrade while a replica is down.

**A cure to try.** Report it in `status`, with its cure.
