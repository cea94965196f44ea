# KN54. With Tollgate frozen, a Spark statement fails later than promised

Status: open

Tollgate's nodes are frozen while a Spark statement waits. It should fail within 10 s, but a try must first time out.

**Found by** a model's reading of the journal, the manual and parts of the code.

**Cause.** The client gives up only after a try has failed. [NEW203](bug-NEW203-outage-noticed-a-second-late.md) measured only killed nodes.

**Right.** It fails within 10 s. No fix was tried.

**No expected failure.** It was not tried.
