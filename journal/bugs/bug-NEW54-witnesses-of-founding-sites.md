# A starting cell counted its founding sites as its witnesses

Status: fixed

Found by a tester that was a model, on real processes. After two of three founding sites were retired and turned off, a restart left the cell down. A cell that had grown from one site to four served on old disks
when only that one had answered.

**Cause.** [J1's fix](bug-J1-rollback-without-a-witness.md) took the cell's sites from the founding topology, and its peers as they were at the start.

**Fix.** A replica stores which sites are retired or another cell's, and counts all the others in its present `peers`. So a folder that is too old to know a site waits for it. A cell with no site left counts every site.

**Tests.** `OtherSitesTest`, `WitnessCallTest.aCellWithNoSiteOfItsOwnCountsAll`.

**Rerun.** The first case holds: the cell serves.
