# A copy that is put back in place keeps its seal

Status: open

If most of a cell's folders are rolled back in place, as by `rsync --delete`, and every node restarts, the cell serves without an override and has forgotten the later decisions.

Found by a tester that was a model, on real processes, as it tried to break [the seal](bug-OP16-emptied-folder-counts-as-sound.md).

**Cause.** The seal names five inodes that never change, and such a restore replaces only the log. By reading, a copy that has no `seal` file at all is also sealed as it is found, as an earlier release's folder.

**Not tried.** The seal could name the open segment too. It would then change at each roll of the log, and a crash between the two must not unseal a sound folder. There was no time to do that safely.

**Test.** `InspectionTest.anOlderLogThatIsPutBackInPlaceBreaksTheSeal`, as an expected failure.
