# MA28. One query for a dead site holds up its whole batch for seconds

Status: open

**Found by** a model that read the manual, the journal and the code of 0.6.0.

A batch without `Accept: application/x-ndjson` is answered only when all of it is decided. A query that needs a dead site takes 3.2 s or more after a leader's loss, so nearly every batch waits that long.

**Where it was admitted.** `journal/ready-to-lead.md` (On real machines again)

**The code.** Code not traced. `runtime/server/src/main/java/dev/tollgate/server/http/BatchResults.java`, `core/admission/src/main/java/dev/tollgate/admission/scheduling/TimeoutPolicy.java`.

**It takes** an ordinary fault.

**A cure to try.** Answer such a batch early, with 202 for the queries that are kept.
