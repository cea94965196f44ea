# MA40. A wrong or old archive is accepted, and a drill stops the real cell

Status: open

**Found by** a model that read the manual, the journal and the code of 0.6.0.

`configure` compares nothing when the archive's URL changes, and an old copy passes for the archive, so archived IDs get 503. A drill on restored backups that keeps the real URL writes there, and stops the real cell. By inference, a cell that reads a copy never sees a restore's mark, and keeps its grace.

**Where it was admitted.** `journal/bugs/bug-NEW644-up-took-an-empty-archive.md` (Limits), `journal/bugs/bug-NEW641-archived-into-an-empty-mount-point.md` (Set aside), `docs/archive.md`

**The code.** Code read. Only `up` has `testing/testbed/src/main/java/dev/tollgate/testbed/cluster/ArchiveMove.java`. `tools/deploy/src/main/java/dev/tollgate/deploy/layout/ArchiveChoice.java`, `runtime/replica/src/main/java/dev/tollgate/replica/archive/Archiver.java:269-272`.

**It takes** one mistake of an operator.

**A cure to try.** Check in `configure` as in `up`. Log the store's identity, and take no grace from another. Refuse uploads from an unsealed folder.
