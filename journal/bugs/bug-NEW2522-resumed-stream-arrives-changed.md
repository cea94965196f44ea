# NEW2522. A worker's resumed stream could arrive changed

Status: fixed

A tester that was a model found it on real processes, in the fix of [KN52](bug-KN52-new-authority-breaks-reads.md). No release had it, and a developer's reading of that fix had missed it.

The authority was replaced under `load --execute`. Queries failed with "a stream arrived changed", and `load` exited with 1.

**Cause.** A source takes its bytes from a cycle of noise. A chunk that crossed the cycle's end went on in other noise, so a byte depended on where its chunk began.
Bytes that were sent again then differed from those in the source's checksum. The fix's own test moved too few bytes to lose any there.

**Fix.** The noise past the cycle's end repeats its start.

**Test.** `SourceTest`, which failed without the fix. In the tester's case, all 195 streams now arrive whole.
