# RS5. A restore decided the IDs of a lately added site again

Status: fixed

Found by a model tester. A site was added while the store was down, `job@d` was decided, and every machine was lost. Once the site had been added to the restored cluster, `job@d` was admitted again.

**Cause.** With no cell left, the restore takes the last archived topology. A site that this lacks counted as new.

**Fix.** After a restore that left no cell, the home of each added site is the lost cell, so its plain IDs get 410, like those of the restored sites. A cell that was added in a lost version had the same fault, since the heir takes its number. So `cell add` now answers only once the archive has its version.

**Not chosen.** Deciding a new site's IDs only once the archive has the version. That changes the ledger's rule for an only cell, and stops new sites during every outage of the store.

**Test.** `RestoreAmendmentTest.aSiteThatIsAddedAfterEveryCellWasLostMayHaveHadItsIdsDecided` and `ArchiveGraceTest.aNewCellGetsItsFoundingOnlyOnceTheArchiveHasThatVersion`.

**Cost.** In such a cluster, IDs need the suffix from `GET /v1/home` at new sites too. `cell add` takes up to 3 s longer, and gets 503 while the store is down.
