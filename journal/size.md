# A full heap, and reports that delayed admissions

The figures are from the first version of these changes, which was measured together with changes for speed that the product does not have.

## Leases

Nothing bounded live leases. With 1 GB heaps a cell took 990,898 small ones, and two replicas ran out of memory after a failover. Queries
of 64 KB killed two replicas at 14,341.

| option | why not, or why |
| --- | --- |
| A limit on the count | Leases differ a hundredfold in size. |
| Watch the collector's figures | Argued only. They lag, include garbage, and say nothing of followers or of who is to blame. |
| Keep only the claims, and read the query from the history | Argued only. A lease would be smaller, but each renewal would read and decode its admission on the thread that applies the log. It would still need a bound. |
| Refuse before the leader's queue | That cannot tell a retry of a decided ID without the disk, and misses queries that wait. |
| **Count each lease's bytes, beside the undecided queries** | Chosen. Every replica counts from the log, so a new leader knows the sum at once. |

The count errs high: 1.5 KB, where about 1 KB is live. A third of the heap is a judgement, and no larger share was tried. Replicas tell
each other their heaps when they ask who leads. A lease in a checkpoint of the release before counts as 2 KiB, whatever its size.

A tenant that has had its share must still be able to resize, so replacements do not count against it. They have one share between
them, since a replaced lease stays in memory until its holder has heard.

## Reports

Median and longest wait of a query, with a million leases and 40 callers. The machine was shared, and its load differed between the runs.

| report | before | what was changed |
| --- | --- | --- |
| `activity` | 710 and 987 ms | Every caller copied all tenants under the lock that applying the log needs. Now one tenant is copied at a time, and callers share a round. |
| A list that matches nothing | 684 and 1,191 ms | It scanned every lease under that lock. Now it reads a skip list, with no lock. |
| Pages of events | 163 and 618 ms | They were decoded on all cores, and queued ahead of decisions on one connection. Now they have one thread and their own connections, and 40 callers get under half as many pages. |
| Lists of 1,000 queries | 43 and 129 ms | No gain: these waits are now longer. We did not find the cause. |

The changes were made together, so we do not know how much each one gave. [Usage](usage.md#very-many-tenants-and-leases) has its own entry.
The list of waiting queries is still made on the leader's thread. Its callers share a round, with a rest after it, which was not measured.
