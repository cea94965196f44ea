# NEW2278. A refusal halfway through a user's own Python `MLWriter` loses the old model

Status: open

A tester that was a model found it on real processes. It is the rest of [NEW2049](bug-NEW2049-refused-save-deletes-a-model.md). A refusal of the first write, which the tester showed, now puts the model back.

**Cause.** Nothing marks the end of a save from Python, so a later part looks like an unrelated write, which [must not undo the save](bug-NEW2277-refusal-undoes-a-finished-save.md).

**Expected failure.** `ModelSaveTest.aLaterWriteOfAnyPythonWriterIsPartOfItsSave`.
