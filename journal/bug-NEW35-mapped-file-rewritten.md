# A relay can serve a mix of versions of a mapped file

Status: open

If a program rewrites a file through a memory mapping while a relay serves it, the reader can get old and new bytes as one whole answer.

**Found by** a tester that was a model.

**Cause.** A relay tells versions apart by a file's times, and a store to a page that is already dirty changes none of them.

**Tried.** Only argued. Reading each range twice would double the disk's work, and still miss a change between two ranges. Write a new file and rename it instead.

**Fixed beside it.** The same tester found that a relay of the last release drops `If-Match` on its way. The reader's relay now refuses such an answer: `CutLinkTest.aConditionThatARelayOnTheRouteIgnoresIsRefused`.

**Expected failure.** `ChangingFilesTest.aFileThatIsRewrittenThroughAMappingBreaksItsRead`.
