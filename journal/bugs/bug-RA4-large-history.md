# Large queries in the history killed every replica

Status: fixed

Found by a tester that was a model. After 700 valid queries of 600 KB, all three replicas ran out of memory with no request, and again at each start. One page of `/v1/events` did the same.

**Cause.** `EventTables.read` loaded and decoded a count of events, whatever their size. The usage index, pages of events, the list of refusals and a repair all read through it.

**Fix.** A read ends at 1 MiB of stored bytes, and its callers go on until a page is empty. A page of `/v1/events` is now at most 4 MiB, unless its first event is larger. The list of refusals reads at most 128 MiB for a page. Events that wait for the history's writer are bounded in bytes (`Footprint`), where 200,000 of any size could wait. Nothing stored changes, so a poisoned folder starts as it is.

**Test.** `DiskHistoryTest.aPageOfLargeEventsIsShort`, `OverloadTest.aPageOfEventsIsFullButNoLargerThanItsLimit`, and `ActivityTest`, whose history now gives short pages. Its 9 cases were run again on real processes, and hold.

Cost: a page is decoded on one thread, and a sixteenth of the heap may wait for the writer, so a long checkpoint holds up applying sooner. Neither was timed.
