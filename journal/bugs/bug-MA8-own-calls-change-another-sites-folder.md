# MA8. A Spark program's own calls change a folder that one other site keeps

Status: open

A model found it by reading, and a tester that was a model showed it. With a folder kept at sin, `INSERT OVERWRITE` at fra is refused. But Hadoop's `FileSystem.delete` works, from the driver and from a task, and sin loses the files.
Mount such folders read-only to avoid it.

**Cause.** `ReadOnlyCopies` looks only at folders with several copies. Release 0.5.0 guarded Hadoop's file systems with subclasses, which were deleted since they [missed other calls](bug-NEW2371-unguarded-file-systems.md).

**Two cures were read through, and neither has been built.**

| cure | what stands in its way |
| --- | --- |
| Require a read-only mount of each folder that another site keeps | Only the plugin can check executors, so every application would need it, and new mounts. An Iceberg driver must make `metadata` folders there, and delete expired data files, which no mount can allow alone. Every trial's mounts would change. |
| Bring the subclasses back | They need no change by users, but miss `java.io`, scripts and final classes. They would need exceptions for Iceberg's commits and upkeep, and for an executor's own site. |

**Test.** `ForbiddenFoldersTest.aProgramDoesNotDeleteAFileThatIsKeptAtAnotherSite`.
