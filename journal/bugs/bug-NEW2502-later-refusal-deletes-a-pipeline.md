# NEW2502. A later refused write deleted a Python pipeline whose save had returned

Status: fixed

A tester that was a model found it on real processes. It is the rest of [NEW2277](bug-NEW2277-refusal-undoes-a-finished-save.md).
A refused write to `MODEL/stages/0_x/importance` put the older model back, or left nothing. And if a saved model was moved away, a refused save to its path brought back the one before it.

**Cause.** Any new path under `stages`, `bestModel` and the like counted as a part of the save. So did `metadata` in a model that has none, and any path once the model's folder was gone.

**Fix.** A write is a part only if that proves the save unfinished. `PythonParts` reads which inner models the metadata lists, at any depth, and the write must lie in one of which nothing exists.
Or else the save must have written nothing yet. A second overwrite of the path is a new save. A save that makes no write through Spark is [NEW2504](bug-NEW2504-refusal-brings-back-a-model.md).

**A wrong guess.** The first draft took the metadata to come first. Real PySpark showed that a validator saves the models in its grid before it.

**Cost.** The second write of a custom stage is now treated as that of any custom writer. It waits for room, and another refusal leaves the old model only in its lasting copy, which is [NEW2372](bug-NEW2372-refusal-leaves-half-a-model.md).
An unrelated write into a stage's folder waits too.

**Tests.** `ModelSaveTest.aRefusedWriteThatTheModelDoesNotNeedLeavesIt`, `refusedMetadataLeavesAModelThatWasSavedWithoutAny`, `aRefusalBringsBackNoModelWhoseSuccessorWasMovedAway` and `aRefusalOfAPartThatTheMetadataListsUndoesTheSave`.
The pipeline's metadata in that class now lists its stage, as PySpark's does.

**Since then,** an overwrite of a model [is refused](../spark-refusals.md#saved-models), and that has replaced this fix and its tests.
