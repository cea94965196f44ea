# FI8. On a free link, `usage` counts a resized query's data once for each resize

Status: fixed

A transfer of 100 GB over a link whose `usd_per_gb` is 0 shrinks twice, and counts as 300 GB.

**Found by** a tester that was a model, on real processes.

**Cause.** `Meter` finds the share that was already counted from the dollars.

**Fix.** Where no dollars were credited, `Meter` looks up the replaced query's admission, and takes off the data on free links that cannot have moved since. It goes by `duration_s`, as a bill does.

**Cost.** Each replica sums its history again after the upgrade, which also corrects earlier periods.

**Test.** `MeterTest.aReplacementOnAFreeLinkAddsOnlyWhatWasNotCountedAlready`.
