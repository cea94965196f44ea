# NEW2278. A refusal halfway through a user's own Python `MLWriter` loses the old model

Status: fixed

A tester that was a model found it on real processes. It is the rest of [NEW2049](bug-NEW2049-refused-save-deletes-a-model.md). A refusal of the first write, which the tester showed, now puts the model back.

**Cause.** Nothing marks the end of a save from Python, so a later part looks like an unrelated write, which [must not undo the save](bug-NEW2277-refusal-undoes-a-finished-save.md).

**Fix.** The extension no longer needs to know. If the metadata names no class of PySpark's, a later write into the model's folder waits for room, as a later stage does.
Any other refusal on that thread, of a write or of a query, copies the old model to `_replaced-UUID` in the model's folder, and the error names it. If nothing of the new model exists yet, the old one goes back in its place.
That lasts until the thread's next save, or its next successful write elsewhere. The refusals that it misses are [NEW2374](bug-NEW2374-refusal-in-a-python-writer-loses-a-model.md). That the folder has changed is [NEW2372](bug-NEW2372-refusal-leaves-half-a-model.md).

NEW2374's fix has since moved the copy beside the model, and makes it before the save.

**What lost.** To undo the save would lose a finished model. The first draft did that for a JVM model that was saved inside the folder, and the test caught it.

**Cost.** An unrelated write into such a model's folder ignores `maxWaitSeconds`. An unrelated refusal can leave one needless copy there, which the next overwrite deletes.

**Tests.** `ModelSaveTest.aRefusalOfAnyLaterCallOfAPythonWriterLosesNeitherModel` and `aQueryBeforeAPythonWritersFirstWriteIsPartOfItsSave`.
With real PySpark, a save outlasted 8 s of a full site, and a refused one kept the old model.

**Since then,** an overwrite of a model [is refused](../spark-refusals.md#saved-models), and that has replaced this fix and its tests.
