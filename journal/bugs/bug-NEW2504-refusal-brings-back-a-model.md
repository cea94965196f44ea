# NEW2504. A later refusal brings back a replaced model whose successor was moved away

Status: fixed

It is the rest of [NEW2502](bug-NEW2502-later-refusal-deletes-a-pipeline.md), and a tester that was a model found it with real PySpark. A Python writer overwrites a model with `open()`, and the program moves or deletes the new one.
The thread's next refused query puts the old model back at that path. Nothing is lost.

**Cause.** The extension sees no write of that save. A path with nothing at it looks just like a save that has yet to write.

**Weighed, and not built.** To note the new model at each later query would narrow it. To put nothing back would leave no model after an ordinary refusal within a save.

**Fix.** [An overwrite of an existing model is refused](../spark-refusals.md#saved-models) before MLlib deletes it, so nothing is ever put back. `ModelSave`, `ModelCopies` and `PythonParts` had 509 lines, and `ModelOverwrites` has 79.

**Tests.** `ModelSaveTest.anOverwriteFromPythonIsRefusedBeforeItDeletes` failed before. `aLaterRefusalLeavesAModelThatWasSavedWithoutSpark` covers a new path.
