# NEW5126. A Spark write that loses its lease leaves its new folder, so its repeat fails or writes nothing

Status: open

Rank 3: a small broken promise, though in `ignore` mode the repeat succeeds with no rows. A tester that was a model found it on real Spark.

**Promise.** A write that loses its lease "fails and changes nothing".

**Steps.** `testing/bugs/scripts/writes/stopped_write_leaves_its_folder.py`

1. Write Parquet files to a path that does not exist, in the default mode or in `ignore` mode.
2. Cancel the statement's query once it is writing. It fails, saying that it lost its lease.
3. Write to that path again.

An empty folder is left. So in the default mode the repeat fails with `PATH_ALREADY_EXISTS`, and in `ignore` mode it reports success and writes nothing. Without the stopped write, both write their rows.

**Cause.** Hadoop's committer makes the folder when it sets the job up, and its abort removes only `_temporary`. Plain Spark leaves the same after a failure, but has no lease to lose. `FileWrite.run` rethrows with no cleaning, where `RddWrite.undo` cleans up after a refusal.

**Cure to try.** Note whether the output path existed. After a stopped write, delete it if it did not and is empty, without recursion.
