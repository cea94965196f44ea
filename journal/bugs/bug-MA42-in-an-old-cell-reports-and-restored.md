# MA42. In an old cell, reports and restored IDs are out for hours or days

Status: open

**Found by** a model that read the manual, the journal and the code of 0.6.0.

A refilled replica sums the whole archive again, and `usage` does not answer while it leads, which can take days. Each new leader of a restored cell downloads the whole index, about 190 GB for a year, and old IDs get 503 meanwhile.

**Where it was admitted.** `docs/archive.md` (What it costs), `journal/a-year-of-history.md`, `journal/restore.md`

**The code.** Code not traced. `runtime/server/src/main/java/dev/tollgate/server/usage/UsageIndex.java`, `runtime/replica/src/main/java/dev/tollgate/replica/store/RestoredHistory.java`.

**It takes** an ordinary fault, in a cell with a long history.

**A cure to try.** Copy the sums in a refill, or keep them in the archive. Keep the index across restarts, at every replica.
