# NEW2049. A refused overwrite of a saved MLlib model has deleted the model

Status: fixed

A tester that was a model found it on real processes. With the driver's site full, `model.write().overwrite().save(path)` is refused, and the old model's folder is gone.

**Cause.** `MLWriter` deletes the folder through Hadoop's file system before its first job, and so before any admission.

**Fix.** The driver's file systems [are guarded](bug-NEW2261-direct-writes-change-one-copy.md), so the extension sees a save begin. It checks the destination, and copies the old model to the driver's disk.
If any write of the save is refused or loses its lease, the copy is put back. A refused save to a new path leaves nothing.

**What lost,** by argument. An admission before the delete does not cover the later parts of a pipeline, or an outage. A rename to a hidden folder needs no copy, but nothing marks the end of a save, so old models would stay in the lake.
PySpark's own writers call for each part separately, so their parts are known by name.

**Cost.** An overwrite reads the old model once, and needs room for it in `spark.local.dir`.

**Test.** `ModelSaveTest`.

**Since then,** an overwrite of a model [is refused](../spark-refusals.md#saved-models), and that has replaced this fix and its tests.
