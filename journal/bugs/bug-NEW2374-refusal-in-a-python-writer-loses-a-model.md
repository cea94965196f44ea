# NEW2374. Some refusals inside a user's own Python `MLWriter` still lose the old model

Status: fixed

A tester that was a model found five ways on real processes. They are the rest of [NEW2278](bug-NEW2278-own-python-writer-loses-a-model.md).

**Cause.** The old model is kept only if `ModelSave` sees the refusal, and takes the save for unfinished. It misses a query by a custom stage of a pipeline, whose metadata names PySpark's class;
`toLocalIterator`, which runs on another thread; a refusal to infer a schema; and a refused RDD of files.

**What was fixed.** The fifth: a writer that first wrote elsewhere had its copy deleted. That is now kept until something of the new model exists. `ModelSaveTest.aPythonWriterMayBeginWithAWriteElsewhere` shows it.

**Fix.** To catch each refusal failed twice. Now the old model is copied to `_replaced-UUID` in its parent folder before PySpark deletes it. If that folder may not hold it, the overwrite is refused first.
The copy is deleted only when the old model has been put back.

**What lost,** by argument. One copy for each path would let a retry replace the good copy with half a model. A copy inside the model's folder would fail writers that need their path not to exist.

**Cost.** Each overwrite by a Python writer, even one that succeeds, leaves a copy that the user must delete.

**Tests.** `ModelSaveTest.aRefusedQueryOfAPipelinesOwnStageLosesNoModel`, `theOldModelOutlastsAnUnseenRefusalAndAFailedRetry` and `anOverwriteFromPythonIsRefusedIfNoCopyMayLieBesideTheModel`.
The first used to ask for the old model at its own path. That never passed, and is kept as an expected failure of [NEW2372](bug-NEW2372-refusal-leaves-half-a-model.md).

**Since then,** an overwrite of a model [is refused](../spark-refusals.md#saved-models), and that has replaced this fix and its tests.
