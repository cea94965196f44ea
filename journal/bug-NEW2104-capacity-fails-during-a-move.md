# NEW2104. `GET /v1/capacity` can fail during a move

Status: open

Found by a tester that was a model, three times under load. 0.4.0 has the same code.

**Cause.** `Problems.answers` indexes an older cell's report by the newer estate, which has more resources.

No fix was tried, and it has no expected failure yet.
