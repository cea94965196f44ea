# Broken reads

## A retry got 402

Of 4,733 reads under faults, nine could not be finished. The first link had carried bytes that a later relay lost, and a small query's margin is less than a route holds.
Yet a sender must count bytes that never arrive, or opening reads and leaving would fill links for free.

| design | verdict |
| --- | --- |
| Count only what is delivered | Leaving is free again. |
| A larger margin for all | A tiny query could waste megabytes with no fault at all. |
| Forgive lost bytes slowly | A long lease then wastes without end. |
| Refund each lost byte exactly | It needs a receipt from the far end of the route for every read, and a relay that dies gives none. |
| **The reader's relay counts faults, and each adds to the links' allowances** | Chosen. It is one number in the route's header. |

A holder can cause faults, as by changing its own file, so they add at most one allowance and 32 MiB. The site's allowance does not grow, so the holder gains no byte by them.

A reader's relay that restarts forgets its count of faults. Senders see that its count has a new ID, and give back what it had not confirmed, up to 32 MiB.
They cannot tell whether those bytes arrived, so here a holder may gain. It takes a restart, which a holder cannot cause, and a request for a range.

## Healthy reads broke

In Spark's overload runs, 2 of 3,820 statements failed on a broken fetch with no fault injected. Nothing was logged, so the cause is not proved. Reading the code found these:

| what can break a read | now |
| --- | --- |
| **Another reader leaves.** Vert.x returns a connection to its pool once an answer has come whole, even if it is paused and unread. Stopping that read closed the connection under the next one. | An answer is never paused near its end. All six cases of `UpstreamBodyTest` failed before. This is the likeliest cause. |
| A full relay gives its place to another read. | It stays, since it bounds memory. It counts as a fault, so the read can be resumed. |
| The cluster does not confirm the lease in time, or the file changes. | These stay. |

Silence on a link only pauses a read. A relay now logs why it breaks one off.

## How many reads to remember

A relay knows a resumed read by the read that it repeats, and kept a query's last 16. Spark reads 24 ranges ahead for each input. When their connections broke, each resume pushed out the read that the next one needed, so all were charged twice: 1.9 times the bytes, against a margin of 1.25.

| option | why not |
| --- | --- |
| A larger number for each query | A reader can always read further ahead, and 2,048 for each of thousands of queries is gigabytes. |
| Charge them to the memory for leases | A busy query would get its tenant 429s. |
| Only one list for the whole relay | A busy tenant could push out all of a quiet one's reads. |

**Chosen.** A query keeps all its open reads, which the relay's slots bound, and its last 16 ended ones. `EndedReads` keeps the latest ended reads of all queries in a 32nd of the heap, which is 87,000 for 1 GiB. What is free is still one allowance in all.

`AllowanceAfterFaultsTest.theRestOfFortyRangesThatWereReadAheadFitsTheirAllowance` gets 402 with 16.
