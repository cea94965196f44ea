# NEW2501. The copy of an old model followed its links, and so freed restricted rows

Status: fixed

A tester that was a model found it on real processes. [NEW2374](bug-NEW2374-refusal-in-a-python-writer-loses-a-model.md)'s fix had made the copy last. A model that was put back had the same fault.
A read through a link to restricted rows was refused, but after an overwrite the rows could be read in `_replaced-UUID`. The copy also lost its modes, and a colon in a file's name failed the overwrite.

**Cause.** Hadoop's `FileUtil.copy` follows links, makes files with default modes, and cannot name the checksum of such a file.

**Fix.** `ModelCopies` copies a local model as it is, with symbolic links as links. A hard link to stricter rows refuses the save before anything is deleted.

**Cost.** With a restricted folder, each file of the old model is checked. A relative link that leaves the model's folder leads nowhere until the copy is moved back.

**Tests.** `ModelSaveTest.copiesOfAModelKeepItsLinksModesAndNames` and `aModelWithAHardLinkToStricterRowsIsNotCopied`.

**Since then,** an overwrite of a model [is refused](../spark-refusals.md#saved-models), and that has replaced this fix and its tests.
