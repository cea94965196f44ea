# KV8. With a final `FileSystem` class, a refused overwrite deletes the model

Status: fixed

A reviewer that was a model found it by reading. It is the rest of [NEW2049](bug-NEW2049-refused-save-deletes-a-model.md). The test showed it, and the same loss on a file system that a session names after its start.

**Cause.** The extension saw a save begin through its own subclass of each file system. A final class can have none, and one that is named later got none.

**Fix.** [The refusal is in MLlib's own class](../spark-refusals.md#saved-models), so it holds on every file system. The code went from 509 lines to 79.

**Test.** `ModelSaveTest.anOverwriteIsRefusedOnAnyFileSystem`. Before the fix, its cases `final://` and `late://` lost the model.
