# After a fence, an election blocked topology changes

Status: fixed

Found by a tester that was a model. With the first cell fenced and a third down, changes got 503 once the successor had a new leader.

**Cause.** Each leader checked anew, by every cell's gossip, that it had its predecessor's last version.

**Fix.** A version that the cell made itself shows that the check was passed. Its very first change still needs every cell to answer or be fenced, since any of them may hold a later version.

**Test.** `SuccessorTest`. Its case was run again on real processes, and holds.
