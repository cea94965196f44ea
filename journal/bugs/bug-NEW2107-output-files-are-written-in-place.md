# NEW2107. A failed write can truncate the file of an `--out` option

Status: fixed

Found by a model, by reading, while it looked for more of [ST1](bug-ST1-full-disk-empties-the-term.md)'s kind.

**Cause.** `Documents.write` writes in place.

**Fix.** Every command writes its output through `DraftFile`, which syncs a draft beside the file and then renames it. It follows links, keeps the earlier file's permissions, and writes pipes and devices directly.
The reports, `usage`, `import`, `history` and `workload` had the same fault.

**Cost.** The file's folder must be writable, and have room for both versions.

**Test.** `FailedWritesIT` runs the commands under a limit on the size of files, and `DraftFileTest` covers links and permissions.
