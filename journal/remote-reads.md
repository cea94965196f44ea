# Reading a far site's files in two round trips

## The problem

With round trips of 90 to 220 ms, Spark with Tollgate took over twice as long as plain Spark, while it moved fewer bytes. Reading the code gave two causes.

**Round trips in a row.** Each Parquet file took three to open it and its `.crc`. Then came its footer, which Spark reads twice, each filter's dictionary, the page indexes and each run of columns,
and most of these took another for their checksums. That is about twenty for a file, and a task read its files one after another.

**Relays that took the path for a queue.** The benchmark warms up with no delay, and then turns the delay on. A relay kept its least round trip for up to ten minutes, so spare backed off towards 2% of an idle link.
The link's window kept its least for good. A real reroute does the same.

The limit is the bytes over the link's rate, and two round trips: one for the footer, and one for the columns that it names.

## The choice

- A task learns at its start of every split that it will read (`UpcomingReads`), and `ReadAhead` takes up to 48 of them through their round trips together.
- The listing knows each file's length, so the first request asks for the last 8 KB, beside those for their checksums. Its answer gives the version.
- A dry run of Parquet's own reader says which pages the scan will want. It waits for a dictionary only if that could rule out a row group.
- What nobody foresaw is read on demand, by Hadoop's vectored reads. So a wrong forecast changes no row.
- A fault in the background is kept, and thrown on the task's thread when the reader reaches those bytes. It [fails the task](bugs/bug-SP15-failed-read-passes-for-an-end.md) as before.
- A relay believes a longer round trip after 10 s, up to the topology's `rtt_ms`. Measurement alone cannot tell a longer path from a lasting queue.

| option | why not |
| --- | --- |
| Vectored reads alone | They still take two or three round trips for each file. It is what a scan under a `LIMIT` gets. |
| Fetch whole files, or whole column chunks | Bytes are billed, and a selective scan would fetch what its filters skip. |
| Run Spark's own reader ahead, in another thread | It fits any format, but decodes each file's first batch twice, and sees only its first row group. |
| The sending relay verifies the `.crc` | It halves the requests, but puts Hadoop's format in the relay, and a bad sum becomes a broken connection that is retried. |
| HTTP/2 between relays | One warm connection would serve all requests. But receipts, and stopping a stalled read, rest on a connection for each read. |

These were argued. Only the first was built.

## Figures

All are from single runs, with three sites in network namespaces on 4 cores of a busy shared machine, links of 100 Mbit/s and BBR. They show the size of each gain, and are not results from a quiet machine.
The statements are TPC-H 3 and 12 at scale 0.3, and every result was equal to plain Spark's. Spark's scheduling was the same in all rows.

| | q3 | q12 | WAN bytes | plain Spark, for both |
| --- | --- | --- | --- | --- |
| before | 44.5 s | 33.4 s | 27.5 MB | 32.9 s |
| only the relays' changes | 27.7 s | 23.0 s | 26.9 MB | 27.6 s |
| and reading ahead, still waiting for every dictionary | 14.6 s | 13.5 s | 25.9 MB | 31.1 s |

Reading ahead was not run without the relays' changes. Not waiting for a dictionary saves one round trip of three under a range filter, as `ReadAheadTest` counts.

An `INSERT` of a join of `lineitem` and `orders` took 10.1 to 11.8 s in three runs. Its writes pass no relay: all its time on the links was reads. In the last run:

| scan | bytes | round trip | first request to last byte | the limit |
| --- | --- | --- | --- | --- |
| `lineitem`, sin to iad | 5.0 MB | 220 ms | 1.54 s | 0.87 s |
| `lineitem`, fra to iad | 2.5 MB | 90 ms | 0.92 s | 0.40 s |
| `orders`, sin to iad | 1.5 MB | 220 ms | 0.90 s | 0.57 s |
| `orders`, fra to iad | 0.8 MB | 90 ms | 0.39 s | 0.25 s |

The first two include the round trip in which the reader's relay confirms the lease.

## Wrong steps

- A vectored read first asked again for a range that the stream's window held. The test that refuses each request in turn found it, since nobody waited for that one. Leaving the range out then cost a round trip, once an earlier range had replaced the window.
- I expected slow starts to dominate. They do only on new connections: a scan of `orders` took 1.9 s the first time after the delay began, and 1.2 s the fourth.

## What is left

- Each range is a request, and 24 are open at once. Four files with row groups of 64 KB took 24 round trips. Several ranges in one request would cure that, and the relay does not serve them.
- Each statement fetches its footers again. A cache by version would save one round trip of two.
- Bloom filters are read one after another, though for all files side by side. ORC and Avro are not foreseen.
- Links with an MTU of 1,500, or with CUBIC, were not run. There Linux shrinks an idle connection's window, unless `tcp_slow_start_after_idle` is 0.
