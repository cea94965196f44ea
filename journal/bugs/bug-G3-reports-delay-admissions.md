# A report unseated the leader, or delayed admissions

Status: fixed

Found by a tester that was a model. `usage` with 360,000 tenants or a million leases, or 40 callers of `activity`, made a polite query wait for seconds.

**Cause.** Reports held every row and lease on the leader's heap, scanned under the lock that applying needs, and queued ahead of decisions.

**Fix.** [Usage](../usage.md#very-many-tenants-and-leases) keeps its totals in RocksDB and has pages. [Other reports](../size.md#reports) have their own threads and connection, share rounds, and hold no lock for long.

**Test.** `SmallHeapIT.theUsageOfMoreTenantsThanTheHeapCouldHoldComesWhole`, `UsageIndexTest`. The first test is its case for `usage` on real processes, with smaller heaps. The waits of queries beside reports were not measured again.

Cost: the `usage/` folder is summed again once, and a report of over 100,000 rows needs `limit`.
