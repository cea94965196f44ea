# IB12. On S3, an expiry cannot delete files that the driver may not read

Status: open

**Found by** a model, on real processes of 0.6.0. Codes such as C1 number the tester's list of the manual's promises.

**Rank 2.** It breaks "the driver must be allowed to list and delete the table's data files, but not to read them" (iceberg-rules.md, IC18).

- **Steps:** a table's data files are in a bucket at sin with `aggregatesMayLeave`. The driver at fra may list and delete them, but not read them, as the plugin demands. Call `expire_snapshots`.
- **Expected:** the unneeded files go. **Got:** the snapshots expire, no data file is deleted, and the call fails with `AccessDeniedException: getFileStatus`. A plain S3 `DELETE` with the driver's keys works.
- **Repeats:** 2 of 2 runs of `expiry_needs_read.py`. If the driver may read too, it passes.
- **Cause:** `SnapshotExpiry.delete` calls `FileSystem.delete`, and S3A first sends a `HEAD`, which needs the right to read.
- **Cure:** use Hadoop's `createBulkDelete`, which sends no `HEAD`. Or refuse before the commit, and correct the manual.
