# OU5. One paused leader stopped every upload to a folder archive

Status: fixed

Found by a model's reading, and then run. A leader was paused during a put. No cell uploaded any more, and a restore of another cell hung, and then lost 20 of 20 decisions.

**Cause.** Every put and deletion took one file lock for the whole store, with no deadline.

**Fix.** A new object gets its name by a hard link, which the file system refuses if the name is taken. A deletion takes no lock. A replacement, which is rare, locks only its key, and waits no longer than the store's timeout. A share without hard links uses that lock for new objects too. That path and NFS have not been run.

**Test.** `FolderStoreTest.aPausedProcessHoldsUpOnlyTheReplacementOfItsOwnKey`.

**Cost.** A writer that loses a race syncs the folders itself. During an upgrade, a replica of 0.6.0 still holds up others of 0.6.0.
