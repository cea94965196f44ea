# A leader archived into an empty mount point, and history was lost

Status: fixed

Found by a tester that was a model, on real processes, before any release. A share dropped off and left an empty folder. The leader uploaded a segment there, read it back and logged it, and the replicas deleted it. Once the share was back, about 1,100 IDs got 503.

**Cause.** Only a new leader looked for the archive's `branches/` object, and only once a segment had been logged.

**Fix.** Every upload of a segment, an index, the newest events or the configuration looks for that object before the write and after it. It then looks for its own object once more, since the share may have come back in between. An idle leader looks every 2 s.
The first leader also logs a mark of zero events, so that no later one begins a second archive in an empty store.

**Set aside.** Requiring every earlier segment before an upload. One object that is lost for good would then stop all archiving, and fill the disks. So an old copy of the archive passes for the archive, and `archive_damaged` names what it lacks.

**Tests.** `CellArchiveTest.nothingCountsAsUploadedWhileAnEmptyFolderStandsInForTheStore`, `anUploadDoesNotCountIfTheStoreWasAwayFromTheWriteUntilItWasReadBack`, and `ArchiveTest.aNewLeaderBeginsNoSecondArchiveInAnEmptyFolderThoughNoSegmentIsSealedYet`.
