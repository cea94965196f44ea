# NEW81. An unseen folder passed for seen if another folder lay inside it

Status: fixed

Found by a tester that was a model, on real processes.

Folder `s` was kept at sin and not mounted at the driver, and `s/origin=fra` was a folder of its own. A count by table, path or pattern gave half the rows, and a CTAS stored them.

**Cause.** `Folders` and `Listing` took any file under a folder's path as proof that the driver saw that folder.

**Fix.** A file counts only for its innermost folder, both in what the driver sees now and in what Spark listed earlier. An outer folder that has a copy elsewhere and no files of its own now needs a `_SUCCESS` file, as any empty one does. The refusal says so.

**Test.** `ListingTest.anInnerFolderDoesNotVouchForTheOneAroundIt`, whose four cases failed without the fix. `anOuterFolderMayBeLeftOutOrMarkedEmpty` checks that the fix does not refuse too much.

**Rerun.** The tester's script holds: the three counts and the CTAS are refused. With the folder mounted, all four give 200 rows.
