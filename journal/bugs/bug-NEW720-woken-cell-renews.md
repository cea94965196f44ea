# NEW720. A frozen cell that woke after its restore renewed an expired lease

Status: fixed

Found by a tester that was a model, on real processes, with the archive up. Holders were promised 200 of a site's 100 cores.

**Cause.** After its start, only a leader looked for the restore's mark, and it served before its first look. And even with its fence logged, it showed old leases with the time that they had left when it stopped. A restart on the old disks did that too.

**Fix.** Every replica looks once a second. One that has stood still for 2 s answers 503 until a look that began after the pause has succeeded (`Pauses`). A leader that has seen the mark answers 410 for every ID.

**Tests.** `PausesTest`, and `ArchiveTest.aCellThatWasRestoredWhileItHadNoLeaderRenewsNothing`.

The first fix refused only until the fence was logged, and still failed on real processes.
A look at each election would miss a leader that keeps its term through the pause. Serving only on a recent look would stall every cell when the store hangs.

**Cost.** One HEAD a second from each replica. While the store is down, a pause costs that replica 5 s more, and it then serves unwarned, as docs/restore.md says.
