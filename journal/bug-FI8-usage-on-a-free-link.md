# FI8. On a free link, `usage` counts a resized query's data once for each resize

Status: open

A transfer of 100 GB over a link whose `usd_per_gb` is 0 shrinks twice, and counts as 300 GB.

**Found by** a tester that was a model, on real processes.

**Cause.** `Meter` finds the share that was already counted from the dollars.

**Right.** 100 GB. No fix was tried.

**Expected failure.** `testing/bugs/run --scripts FI8` shows it.
