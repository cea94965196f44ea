# RE10. A file that one copy lacked got 404 after its first range

Status: fixed

**Found by** a model tester. A new file had reached only the main copy. Its first range got 206, and every later one 404.

**Cause.** The relay tried another route only after 402 or 412. A refused read adds no bytes to its route, so that route stayed first in line. A dead hub failed reads in the same way.

**Fix.** After 404, 503 or 504 the relay tries the other copies, and after 502 every other route. If all fail, 404 is the last choice for an answer, since an engine may take it for a deletion.

**Cost.** One more round trip for each read that tries the wrong route first.

**Tests.** `SplitRoutesTest.aFileThatOneCopyLacksIsReadFromTheOther`, `aDeadSourceIsNotTakenForADeletion` and `aDeadHubFailsNoReadThatAnotherRouteCanCarry`.
