# NEW2277. A refused write rolled back a model that PySpark had saved

Status: fixed

A tester that was a model found it on real processes. [NEW2049](bug-NEW2049-refused-save-deletes-a-model.md)'s fix had caused it.

**Cause.** A later save to `evaluator` in a pipeline's folder was taken for a part, by its name alone.

**Fix.** A name counts only if the class in the model's metadata has such a part.

**Test.** `ModelSaveTest.aLaterRefusalDoesNotUndoASaveFromPython`.

**Since then,** an overwrite of a model [is refused](../spark-refusals.md#saved-models), and that has replaced this fix and its tests.
