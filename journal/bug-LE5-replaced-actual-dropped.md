# LE5. A replaced query's `actual` figures are dropped

Status: open

A query is replaced. The old ID is completed with an `actual` of 900 GB, and the new one with 100. Both get 200, and `usage` reports 100 GB.

**Found by** a tester that was a model, on real processes.

**Cause.** The release is written at the replacement, and `LeaseManager` ignores the later `actual`.

**Right.** 1,000 GB. No fix was tried.

**Expected failure.** `testing/bugs/run --scripts LE5` shows it.
