# NEW2049. A refused overwrite of a saved MLlib model has deleted the model

Status: open

A tester that was a model found it on real processes. With the driver's site full, `model.write().overwrite().save(path)` is refused, and the old model's folder is gone.

**Cause.** `MLWriter` deletes the folder through Hadoop's file system before its first job, and so before any admission.

**Right.** The refusal leaves the model as it was. No fix was tried. Until then, save to a new path.

**No expected failure yet.** The build has no MLlib, and the tester's script needs PySpark.
