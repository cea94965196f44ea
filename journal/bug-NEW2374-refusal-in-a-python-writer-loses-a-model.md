# NEW2374. Some refusals inside a user's own Python `MLWriter` still lose the old model

Status: open

A tester that was a model found five ways on real processes. They are the rest of [NEW2278](bug-NEW2278-own-python-writer-loses-a-model.md).

**Cause.** The old model is kept only if `ModelSave` sees the refusal, and takes the save for unfinished. It misses a query by a custom stage of a pipeline, whose metadata names PySpark's class;
`toLocalIterator`, which runs on another thread; a refusal to infer a schema; and a refused RDD of files.

**What was fixed.** The fifth: a writer that first wrote elsewhere had its copy deleted. That is now kept until something of the new model exists. `ModelSaveTest.aPythonWriterMayBeginWithAWriteElsewhere` shows it.

**Right.** No refusal loses it. To catch each refusal has failed twice, so the next try should put the copy in a lasting place before the save begins.

**Expected failure.** `ModelSaveTest.aRefusedQueryOfAPipelinesOwnStageLosesNoModel`.
