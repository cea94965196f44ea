# LE2. Replaced leases filled the replicas' heaps before any 429, and the cell stopped

Status: fixed

Found by a tester that was a model. With heaps of 128 MB, and a tenant and a holder of 1,024 characters, 18,000 replacements whose old IDs were not completed ended two of three replicas. They could not start again.

**Cause.** A replaced lease counted as 1,000 bytes, whatever names and claims it kept. A restore needed more heap still, since each of a lease's names was decoded into a copy of its own.

**Fix.** It counts for its ID, its names and its claims. Replaced leases also share equal names, when running and when restored, so such a folder needs less heap than when it stopped. A tester started one on the same heap. It kept its leases, and gave 429 while they filled its memory.
A folder that 0.4.0 filled with names or claims that all differ needs a larger heap until those leases have run out, since they are promises that must be kept.

**Cost.** With long names, a caller that never completes its old IDs gets 429 sooner. Counting ordinary ones higher too was [a mistake](bug-NEW2203-recount-shuts-a-cell.md).

**Test.** `ReplacementLimitsTest` and `RestoredSizeTest`.
