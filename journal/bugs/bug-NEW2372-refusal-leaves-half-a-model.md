# NEW2372. A refusal halfway through your own Python `MLWriter` leaves half the new model, with the old one beside it

Status: fixed

A reviewer that was a model found it in the fix of [NEW2278](bug-NEW2278-own-python-writer-loses-a-model.md), of which it is the rest. Nothing is lost.

**Cause.** Nothing shows whether the save has ended, so to put the old model back could lose a finished one.

**Right.** The old model is at its path. To refuse every overwrite by such a writer would also do, but would stop each program that saves a transformer of its own.

**Attempt.** [A lasting copy](bug-NEW2374-refusal-in-a-python-writer-loses-a-model.md) keeps the old model, but not at its path. PySpark's `MLWriter.save` tells the JVM nothing when it ends.
After a refusal that `ModelSave` does not see, the path may hold nothing, and only the driver's log names the copy.

**Fix.** [An overwrite of an existing model is refused](../spark-refusals.md#saved-models) before MLlib deletes it, so the old model stays at its path. The code went from 509 lines to 79.
A refused save to a new path can leave an unfinished folder there, as a failed one does in plain Spark.

**Test.** `ModelSaveTest.anOverwriteFromPythonIsRefusedBeforeItDeletes` failed before.
