# MA13. A restore loses the decisions that were not yet archived

Status: open

Found by a model's reading. Their IDs get 410, and completed leases read as expired. The manual's 10 s does not hold while the store is down, or while two replicas differ and the third is away. `archive_behind` is reported in both cases, and the manual now says so. During a migration the cell has no archive to restore yet.

**Cause.** A decision is answered once most replicas have it, and is uploaded later.

**Options,** which were argued, and not built:

- Answer only after the upload. Each decision would wait for a vote and a put, and an outage of the store would stop the cell.
- Refuse new queries while the archive is over 10 s behind. That bounds the loss, but gives up the grace, whose purpose is to serve through such outages.
- Let a restore read the later events from a surviving disk. That would help only where one is left.

**Test.** `ArchiveGraceTest.aRestoreFindsEveryDecisionThatWasAnswered`, a known bug.
