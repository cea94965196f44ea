# MA38. A cell with a live majority stops when one more replica restarts

Status: open

**Found by** a model that read the manual, the journal and the code of 0.6.0.

With two of five down, or one of three, a restarted replica waits for all the others, so the cell stops until one returns or the operator accepts data loss. After a lost region that lasts until a standby votes. A voter that was down for a whole swap cannot help to elect the newcomer.

**Where it was admitted.** `docs/storage.md` (Restarts), `docs/standbys.md`, `journal/standbys.md` (Limits), `docs/guarantees.md`

**The code.** Code not traced. `runtime/replica/src/main/java/dev/tollgate/replica/raft/RestartRule.java`, `runtime/replica/src/main/java/dev/tollgate/replica/raft/Recovery.java`.

**It takes** two ordinary faults at once.

**A cure to try.** Let a replica that stopped cleanly in this same boot rejoin with no survey.
