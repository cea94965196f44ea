# OU3. Nothing checked that the store honours If-None-Match

Status: fixed

Found by a model's reading. On a store that ignores the header, a later leader replaced the grace's period, so a restore could wait too briefly.

**Cause.** A put that was answered with 200 counted as the first.

**Fix.** Each new leader, and each restore, offers the branch's first object its own bytes again. If the store takes them, no archive is begun there, and no restore either. A cell that archives there already goes on uploading, and reports `archive_unsafe`. A note is now written only after a look has found none, so such a cell keeps its period.

**Test.** Two cases in `ArchiveGraceTest`, against `CarelessBucket`.

**Cost.** Three requests for each new leader, and one for each note.
