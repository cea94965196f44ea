# The relay

## The problem

A placement gave routes and rates, and nothing held an engine to them. A query that overstated its duration reserved almost
no bandwidth, and then read at line speed.

## Choices

| question | chosen | and not |
| --- | --- | --- |
| Which process? | Its own. | The agent has the tokens and the links already, but a busy agent is a site that looks dead. |
| Which protocol? | HTTP ranges, which Hadoop, DuckDB and curl speak. | The S3 protocol adds signatures, and a query's ID has no natural place in it. |
| Who checks the lease? | The reader's relay alone. Its route and rates travel in a header, over mutual TLS. | A check at each hop adds a trip to the home cell for each hop of the first read. |
| Who is the holder? | Whoever the cluster shows the record to: the relay passes the token on. | A second copy of the rules for tokens. |
| What is paced? | A query on a link, at `reserved.kbps`, by the relay that sends. | A part, at its own rate. The record does not hold the query's sizes, and the promise is about links. |
| Whose residency? | The folder's, checked where it lies, against the whole route. | The query's alone, which its holder writes. |

## Speed

`RelayBenchmark`: two relays and the readers in one process, TLS on every connection, 32 cores at a load average of 35 to 55.

| variant | 1 reader | 8 | 64 |
| --- | --- | --- | --- |
| pass each piece on as it comes (run at low priority, 512 MB heap) | 2.7 Gbit/s | 7.2 | 0.5 |
| join pieces up to 256 KB (1 GB heap) | 3.1 | 15.0 | 10.5 |

TLS delivers 16 KB at a time, and each piece cost a task, a write and a flush. The two rows differ in more than the variant, so they show only
that the second is fast enough.

## One path for the workers

The workers had a push protocol of their own. They now pull through the relay's `Forwarder`, with made-up bytes as the origin. They do not
use its lease check, since `--let-all-in` runs with no leases, and the driver's deadlines stop them instead. Two things broke:

- Requests now travel against the data, and the emulator counted them as bulk on links with nothing planned. They take the control lane.
- A worker that reaches its deadline closes its reads, and its peer's "broken stream" could overtake its own "not renewed". The driver now
  waits half a second for the cause of a broken stream.

## Too many bytes

At first a query that read more than it declared was only paced, so that a wrong estimate made it late and did not fail it. That was a leak: one that declared
0.01 GB in 0.1 s read 334 MB in 10 s on a local cluster, could go on for ever, and its budget saw none of it. It now gets 12 MB, and no more after each of its three relays
is killed and restarted in turn. Only the chosen column was built. The others were argued.

| question | chosen | and not |
| --- | --- | --- |
| What happens at the limit? | 402 before the first byte. The holder resizes with `replaces`, which prices and bills it like any query. | Charge the excess: a relay would write to budgets, after the bytes had gone. Cut a read midway: the engine could not tell that from a lost link. |
| How far past? | A quarter, and 256 KiB. It is a judgement. | None: files do not divide evenly among routes and sites. |
| From what? | The query's `gb`, which costs one more lookup. | The rate times `duration_s`: the rate is rounded up to 1 kbit/s, which over a year is 4 GB. |
| Who counts? | Both ends. The sender sees bytes whose reader left. The reader's relay knows when the lease ends, and so when it may forget. | The reader's relay alone: opening reads and leaving would fill the route's buffers for free. |
| Across a restart? | Each request carries the reader's count to the senders. | A file of counts, which would give a relay its only state on disk. |
| A file larger than a route's share? | The input's largest route may carry all of it. The site's total still holds. | Split the read among routes, which joins copies that may differ. |

The first version checked a site's total only at its own relay. A read that was refused there had already started, and spent the allowance of a link that another site
shared. A test caught that on a busy machine. The first sender now checks both.

## Readers that take nothing

A comment said that a read holds about a megabyte. With 256 stalled reads on a route of three relays, the first held 1.0 GB of its 1 GB heap, and still did after the query
was cancelled. Vert.x calls a connection full only at 16 queued writes, and each was 256 KB. A plain close then waits for those writes. With one write at a time, and a close that
does not wait, the fullest relay holds 147 MB, and 22 MB after the cancellation. Without the emulated WAN, 512 stalled reads hold 1.3 MB each at the
later relays, in Vert.x's queues of what has arrived. So a read is given 4 MiB of heap.

Slots are shared by taking them back. The nodes' rule, that a tenant may hold eight times what stays free, lets three tenants take all of 512 slots, and stalled reads never give one up.

A client that sent requests and took no answers was dropped only by a limit in Netty's WebSocket handler, which Vert.x installs on every connection. TLS then read and discarded its requests
for 3 s more, so a quick machine could send the test's million before the drop. The relay held no memory for them. It now drops such a client itself, and at once.

## ETags

An ETag is a file's time and size. Its inode and change time would be stricter, but differ between copies, and one input's requests may go to several. They are
compared after each chunk instead, within one read.

## Speed

`RelayBenchmark`: two relays and the readers in one process, TLS on every connection, 32 cores at a load average of 35 to 55.

| variant | 1 reader | 8 | 64 |
| --- | --- | --- | --- |
| pass each piece on as it comes (run at low priority, 512 MB heap) | 2.7 Gbit/s | 7.2 | 0.5 |
| join pieces up to 256 KB (1 GB heap) | 3.1 | 15.0 | 10.5 |

TLS delivers 16 KB at a time, and each piece cost a task, a write and a flush. The two rows differ in more than the variant, so they show only
that the second is fast enough.

## One path for the workers

The workers had a push protocol of their own. They now pull through the relay's `Forwarder`, with made-up bytes as the origin. They do not
use its lease check, since `--let-all-in` runs with no leases, and the driver's deadlines stop them instead. Two things broke:

- Requests now travel against the data, and the emulator counted them as bulk on links with nothing planned. They take the control lane.
- A worker that reaches its deadline closes its reads, and its peer's "broken stream" could overtake its own "not renewed". The driver now
  waits half a second for the cause of a broken stream.
