# cell add could not be repeated once the first cell was fenced

Status: fixed

Found by a tester that was a model. The repeat got 503, so the file that founds the new cell could not be had.

**Cause.** A successor needed news from every cell, the unstarted one too, even to change nothing.

**Fix.** A request that changes nothing is answered first. [OP21](bug-OP21-election-blocks-changes.md) mends the rest.

**Test.** `SuccessorTest`. Its case was run again on real processes, and holds.
