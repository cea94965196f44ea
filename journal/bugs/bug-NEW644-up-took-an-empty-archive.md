# `up --archive` took an empty folder in place of the cluster's archive

Status: fixed

Found by a tester that was a model, before any release. The command exited with 0, and archived IDs got 503 until the URL was set back.

**Fix.** If the present archive holds anything of the cluster, `up` takes another URL only while no replica runs, and only if it has every object. It refuses before it changes the setting.

**Limits.** A present archive that is empty or cannot be read may be replaced by any, or a mistyped URL could never be corrected. `configure` reaches no store, and compares nothing. In both cases the leader [writes nothing to an empty store](bug-NEW641-archived-into-an-empty-mount-point.md), and reports `archive_behind`.

**Test.** `ArchiveMoveTest`.
