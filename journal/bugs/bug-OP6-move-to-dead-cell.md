# cell move succeeded to a cell that was down

Status: fixed

Found by a tester that was a model. A healthy site then took no work, and could not be moved back.

**Cause.** The target was never asked, because a new cell cannot answer.

**Fix.** It is excused only if it is new, or the request changes nothing.

**Test.** `TopologyTest.nothingMovesToACellThatIsDown`. Its case was run again on real processes, and holds.
