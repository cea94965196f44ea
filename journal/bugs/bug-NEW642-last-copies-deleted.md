# Replicas deleted the last copies of a segment that the store had lost

Status: fixed

Found by a tester that was a model, on real processes, before any release. A long lease kept an archived segment on the replicas. Its object was removed, and `archive_damaged` said so. When the lease ended, every replica deleted its copy.

**Cause.** Deletion rested on the log's mark, which says only that the store once had the segment.

**Fix.** `LocalCopies` reads the segment and its index from the cell's own store, uploads what is missing or damaged, and only then drops the copy. The file goes two checkpoints later. Each replica does so on a thread of its own, so applying the log still never waits.
A leader that finds damage also uploads at once what it still has.

**Cost.** Each segment is read from the store once more for each replica. It was not timed.

**Set aside.** A second mark in the log, after another check by the leader. A replica that had been down would act on it days later. Checking only the object's length would miss changed bytes.

**Tests.** `CellArchiveTest.whatTheStoreHasLostOrDamagedIsUploadedAgainBeforeItsCopyIsDeleted`, `noCopyIsDeletedWhileAnEmptyFolderStandsInForTheStore` and `aReplicaWhoseSegmentsEndElsewhereFillsAHoleWithItsOwn`.
