# An election on full disks emptied `raft-meta`, and the cell never started again

Status: fixed

Found by a tester that was a model, on real processes. Two of three replicas were left with an empty file of term and vote, and failed at every start, though their logs were whole.

**Cause.** Ratis's `AtomicFileOutputStream` renames its draft over the good file when it is closed, even after a failed write. A voter then ran on, in a term that it had not stored. No start checked the file.

**Fix.** Ratis now saves its term through `TermFile`, which renames only a synced draft. A failure stops the replica. A start replaces a file that is damaged, missing or behind the log, with the term of the last record.

Such a folder keeps its seal. Otherwise the very cells that this bug has stopped would need `--accept-data-loss`. That is safe: a starting replica casts no vote up to the highest term that any other has, and a term that
no process and no log remembers has had no effect. `TERM_FILE_LOST` in `testing/spin/restart` checks it, with every replica losing the file.

**The same elsewhere.** `StoredVoters` used that stream, and now uses `Folders.replace`. Ratis still writes `raft-meta.conf` with it, but each start makes that file anew from the checkpoint. The other
files of the folder go through `Folders.replace` or `publish`. The seal is overwritten in place, at a fixed length. `Segment` took a failure to open a file for damage, and no longer does.

**Test.** `TermFileTest`. Its full disk is `/dev/full`, which also fails the sync. So on the old code it shows the voter running on, and only real volumes show the empty file.

**Cost.** A voter whose disk is full now exits at an election, as it did at its next entry. One more private field of Ratis is relied on.
