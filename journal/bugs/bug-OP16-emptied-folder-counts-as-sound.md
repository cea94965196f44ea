# An emptied replica counted as sound once it had saved a term

Status: fixed

Found by a tester that was a model, on real processes. A replica was emptied, the power failed before its refill, and the only one with the records was replaced. The cell served, and had forgotten an admission.

**Cause.** A folder counted as sound unless it had no term or a backup's mark. OP1, OP17 and OP18 have the same cause.

**Fix.** The rule is turned round: a folder counts as sound only by its **seal**, which the replica affixes when it has caught up and synced. The seal names five of the folder's inodes, so it does not
hold for a copy. It is removed when a start finds damage, or when the others know of a later start under that name. A cell waits unless most folders are sealed. A used folder of an earlier release is
sealed as it is found, once.

| option | why not |
| --- | --- |
| Count only replicas that have run without a break | One restart beside one lost disk would stop the cell, which is an ordinary fault. |
| Tell a copy by a file's change time | Kubernetes changes the group of every file at each mount. |

**Test.** `UnsoundFolderTest.norIsAnEmptiedOneThatHasATermAndNoRecords`. `oneLostDiskAloneStopsNothing` shows that the rule does not wait without need.

**Rerun.** Both forms of the case hold, once each: the cell waits.

**Cost.** Copying most of a cell's folders at once, as to new disks, now needs the override. One at a time needs nothing. The file system must keep its inode numbers.
