# NEW35. A relay served a mix of versions of a mapped file

Status: fixed

A program rewrote a file through a memory mapping while a relay served it, and the reader got old and new bytes as one whole answer.

**Found by** a tester that was a model, on real processes.

**Cause.** A relay told versions apart by a file's times, and a store to a page that is already dirty changes none of them.

**Fix.** The relay flushes a file before it takes its times. Linux then protects the pages, and the next store stamps the file. It flushes again before an answer's last chunk, for file systems that stamp only then.
A tmpfs does neither, as a small trial showed. There the relay sums the file in blocks of 64 KiB, checks each block that it serves, and puts the sums' digest in the ETag.

**Test.** `ChangingFilesTest.aFileThatIsRewrittenThroughAMappingBreaksItsRead` and `aStoreThroughAMappingMakesANewVersion`, each on ext4 and on a tmpfs. All four failed without the fix.
No other file system was tried. A tmpfs beneath an overlay is taken for a disk, since the relay sees only the overlay.

**Cost.** Two flushes a request, which took 0.1 ms each for a clean file here. A file that was just written, such as Spark's scratch, goes to disk before it is served. On a tmpfs, a request that is not for a range
reads the whole file first, and the ETag differs from that of a copy on a disk.

**Set aside.** Reading each range twice would double the disk's work, and still miss a change between two ranges.

**Fixed beside it.** The same tester found that a relay of the last release drops `If-Match` on its way. The reader's relay refuses such an answer: `CutLinkTest.aConditionThatARelayOnTheRouteIgnoresIsRefused`.
