# A burst of reads killed every replica, at every start

Status: fixed

Found by a tester that was a model. Forty small batches that read 100 large rejected queries ran all replicas out of memory. The batch was committed, so each start did it again.

**Cause.** Every read is an entry, and applying it decoded the whole query and kept it, on every replica.

**Fix.** Applying an entry about a settled ID now reads only the index (`Decisions.peek`), so a poisoned log applies. The leader's `RecordReader` reads the record on a thread of its own, by turns among IDs' owners, and answers 429 when one is 5 s behind. Retries of settled IDs go the same way, and the check of `replaces` no longer decodes the old query. Batches count their queries' and completions' bytes. Large requests and answers are counted in every queue between nodes (`BulkyMessages`).

**Test.** `LedgerTest.entriesAboutASettledIdReadNoQuery`, `RecordReaderTest`, `BulkyMessagesTest`, and `DiskHistoryTest`, which compares `peek` with the history on the heap. Its case was run again on real processes, and holds. Folders that the release before had poisoned, and died on again, started on this one. Beside 50,000 reads of large records, another tenant's slowest renewal took 1.8 s, and 17 s in an earlier run at a load average of 250.

Looking the record up on the leader's own thread was argued against and not tried: memory would be bounded, but one tenant could hold up renewals for seconds. Cost: a read of a settled ID takes one more hop between threads. `replaces` that names another tenant's ended query is now rejected as `not_held`, where it got 400.

A tick that expires many large leases is bounded only in number, but leases are bounded in bytes. With 700 MB heaps, a cell took 1,611 leases of 60 KB and answered 429 to more. After a restart of every replica they expired in two ticks, and none died.
