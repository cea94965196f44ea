# NEW3102. One cell's restore shortened the wait for another's queries

Status: fixed

Found by a model, by reading. No release had restores. It is of [CE1](bug-CE1-word-for-a-later-fence.md)'s kind.

An operator restores `eu` with the default wait of a day, since it may still run. Later they restore `us` with `--leases-end-in 60`. That word was taken for every fenced cell, so `eu`'s sites were given out after a minute.

**Cause.** A restore went through the rule of `cell move`, whose word is about all fenced cells.

**Fix.** `Amendment.takeWordAbout` takes it for the restored cell alone, together with what was said earlier of others. A move keeps one wait, so it gets the longest of those. The preview names the cells that nobody has spoken for.

The command also named its heir in the archive before the fence, which the cluster may refuse. It now does so after it.

**Tests.** `RestoreAmendmentTest.aRestoresWordIsAboutItsOwnCellAndLeavesAnothersWaitAsItWas`, the test after it, and `RestoreIT.aRefusedFenceLeavesTheArchiveAsItWas`.
