# KN49. A month is overstated for jobs that are neither daily nor weekly

Status: open

A trace has twelve runs of a job that comes every 36 hours. The pause after the last run is not counted, so the month's bill comes out too high.

**Found by** a model's reading of the journal, the manual and parts of the code.

**Cause.** `Arrivals` adds a pause only if it recurs a day or a week apart. It is the rest of [NEW104](bug-NEW104-advice-counts-a-night-twice.md).

**Right.** The right month, or none. No fix was tried.

**Expected failure.** `testing/bugs/run --scripts KN49` shows it.
