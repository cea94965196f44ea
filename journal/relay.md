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
| Too many bytes? | Pace them, so the query is late. | Cut it off, which turns a wrong estimate into a failed query. |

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
