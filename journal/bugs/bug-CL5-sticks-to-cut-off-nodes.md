# CL5. The Java client stuck to cut-off nodes

Status: fixed

**Found by.** A tester that was a model.

**How it showed.** With its first two nodes cut off from their cell, each renewal spent 3 s at each, and `run` killed a healthy
job.

**Cause.** Any reply, even a late 503, marked a node as up. A 503 from `/health` counted as alive, and raised the time allowed for
the next.

**Fix.** Only an answer about an ID that is no 5xx, or a 200 from `/health`, brings a node back or ends its silence. A 5xx from
`/health` takes it out. Many calls now also sit out an election at a living node, since moving them would reach the new leader
twice.

**Test.** `RetryTest.nodesThatAreCutOffFromTheirCellAreLeftThoughTheyAnswer`, `manyCallsSitOutAnElection` and
`manyCallsLeaveANodeWhoseCellStaysSilent`.

**The first case again.** Its script holds on real processes: the job runs through 70 s of the cut.
