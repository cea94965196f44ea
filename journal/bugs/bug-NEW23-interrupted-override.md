# An interrupted override was obeyed at a later fault

Status: fixed

Found by a tester that was a model, on real processes. After Ctrl-C the order stayed in the folder. When two disks were later lost, the cell went on by itself, and forgot an admission.

**Cause.** The order was a file, which only a `finally` removed.

**Fix.** It counts only while its command holds a lock on it, so it ends with that process, however that ends.

**Test.** `DataFolderTest.anOverrideWhoseCommandHasDiedIsNoOrder`.

**Rerun.** It holds, once.
