# Usage over a long history

`usage` read every event of every cell as JSON, whatever the range. A day of the usual traffic is six million events.

| option | why not, or why |
| --- | --- |
| Find the range's first event by halving, on the client | `history` does this. For `usage` it misses the cores of queries admitted earlier, and a lease can be renewed for ever, so no look back is long enough. A whole day would still be read. |
| Sums in the ledger | They would be replicated state: a new snapshot format, and work on the thread that applies the log. |
| Cumulative totals, subtracted | Any range would cost two look-ups, but a day's dollars would be the difference of two large sums, and every tenant that ever existed would be in every block. |
| **Blocks of sums beside each replica's history** | Chosen. They follow from the history alone, so they need no sync, no backup and no agreement. |

A block ends after a count of events and not at an hour, so that the two edges of a range cost the same at any rate. Each
holds the queries still running at its end. The background thread rests nineteen times as long as it works: at benchmark
rates it falls behind, and a request then catches up, two seconds at a time.

One behavior changed. An event now counts no earlier than the one before it, since blocks need times in order and a new
leader's clock can be behind the old one's.

## Very many tenants and leases

The blocks held every running query, and a report held every row, all on the leader's heap. With a million leases and 360,000 tenants, `usage`
gave up after 36 s. With 120,000 long names and heaps of 240 MB, the cell stopped answering.

| option | why not, or why |
| --- | --- |
| Serve reports from a follower | Argued only. The memory would be the same, and a follower must be able to lead. |
| Page the old blocks by key | Argued only. Each page would read every block again. |
| **Cumulative totals in RocksDB** | Chosen, though it lost above. An account is written only by the blocks that change it, so no block holds every tenant. |

An account keeps the cores that it holds and since when, so nothing is kept for a lease: a release looks its admission up in the history.
A day's dollars are now the difference of two sums, and so exact to about 15 digits of the larger. The table is in the order of its keys,
which gives pages with no state at the leader.

We took the command's failure for the heap's doing. After the rewrite it still gave up after 35 s. Its loop waited for a 429, which the client
never passes on: it retries until its patience ends, and then reports no status. The first report at that size takes 112 s.

## Many labels at thousands of decisions a second

[A tester](bugs/bug-BK3-with-five-labels-a-query-usage-cannot.md) found that the table of accounts summed 300 decisions a second. The target is 5,000, from 10,000 tenants, each query at three sites and with five labels, of which one is nearly unique.
Such a query counts for about 30 accounts among tens of millions, and hardly any of them comes twice in an hour. So no cache helps, and sums by the hour are larger than the events.

| option | why not, or why |
| --- | --- |
| Sum labels only on demand | Argued only. A month's report would read the whole month, also in a slow cell where it takes a second today. The rule of the first 1,000 values needs the history from its start. |
| Sorted runs of changes to accounts, merged like an LSM tree | Argued only. A decision is 30 records, about 350 B before they merge. |
| Keep a compact fact for each event, for ever | Any edge would be cheap. But the facts turned out to take 56 B a decision, where an archived decision leaves 7.5 B on a replica. |
| **Keep such facts for a while, by tenant, and store each breakdown only as often as its size allows** | Chosen. The diagram is in `Sums`. |

An event becomes a *posting*, which needs no other event. A tenant's postings are summed together into its *sheets*, which fit the processor's cache. Each breakdown has its own period, of 1 to 1,024 blocks: the shortest in which 12 events come for each account that changes, or 48 for a label.
So its disk for each event is bounded, and a report with an old edge reads a bounded number of events for each account. Postings are dropped once every breakdown has them, and made again from the history for such a report.

Each account gets the same additions in the same order as before. With `-XX:hashCode=2`, which fixes the order of a query's links, 20 reports of both builds were the same to the last bit.

### Figures

`ledger.UsageCost` sums a stored history. These are single runs on a machine that other work kept busy, in CPU time of the whole process, with the JIT compiler.

| decisions, tenants, labels | before: µs, B a decision | after | decoding alone, µs |
| --- | --- | --- | --- |
| 40,000, 20, 5 (mostly the compiler) | 418, 512 | 68 µs | |
| 1.5 million, 10,000, none | 281, 346 | 19, 29 | 2.6 |
| 6 million, 10,000, 5 | about 3,300, and 2,100 or more, by the tester | 26, 68 | 3.5 |

Of those 68 B, 56 are postings. The longest period is about 35 million decisions, which was not run. At a tenth of that scale, with 1,000 tenants and a period of 256 blocks, the postings were dropped twice.
The sums then took 26 B a decision with uneven traffic and 30 B with even, of which 9 B are each tenant's first 1,000 values of `run`. That run had one core, and took 32 and 35 µs.

| report, in seconds: the whole history, and a range in its middle | before | after |
| --- | --- | --- |
| 20 tenants, by tenant | 0.8, 2.2 | 0.1, 0.5 |
| 20 tenants, by `run` and site (56,000 rows) | 2.3, 3.6 | 0.5, 0.5 |
| 10,000 tenants and no labels, by tenant | 1.9, 4.3 | 1.3, 2.6 |
| The same, by tenant and site (120,000 rows) | 6.7, 25 | 2.5, 3.0 |
| 10,000 tenants and five labels, by tenant and site | no answer | 1.1, 6.8 |

### What was tried on the way

- Periods that doubled, with 32 events an account, took 41 µs and 78 B. Every period in use is a pass over the postings. Periods that grow fourfold, longer ones for labels, and less garbage for each event together gave the 26 µs. They were not timed apart.
- With many tenants that come only once, most seeks found nothing. Each group of blocks now remembers its last. This was not timed.
- A first fold cannot know its size. It stops as soon as it has changed too many accounts for its postings so far, and the period grows.
- A release names only its ID, and a look-up takes about 30 µs on disk. The latest admissions are in a ring of bytes, a 48th of the heap. With 3 GB that is about three minutes at 5,000 a second.
- A twentieth of a core cannot keep up, so the background may take a quarter. While the cell logs more than that could follow, it takes a twentieth as before.

### What stands in the way

The cost is seven times that of decoding. In a profile of an earlier step, decoding took 13%, the meter 30%, writing postings 14% and the folds 36%, of which a third was RocksDB's seeks. A decision made 11 KB of garbage, 4 KB of it in decoding.
Getting within twice the limit would take a meter that reads the history's bytes, and folds that make no objects.

A report by a label with millions of accounts can have an edge an hour or two of events past its cut, and then waits for minutes. A label's key that is new for each query still opens accounts for ever: the heap is bounded, but the disk grows with such keys.

## How exact the hours are

Spare counts when its site tells of it, within a minute. A killed agent loses what it has not told. A query that ends at a node other than the one that it asks for speeds is charged up to 2 s more.

While a whole cell is down for over a minute, a lease counts only for its `lease_s`, since its holder must then stop. That figure is rounded down to two digits. The time that a restored backup lacks counts as such an outage.

Once it knows the date, reports move that usage to its true time, to within about a minute and 1% of any time that only monotonic clocks measured.

Usage stays undated if the cell's leader and its agents all restarted before the date was known. Those rows are in the one report that covers their latest possible time, so add them to a total, but not to a day. `history` leaves such queries out, and says how many.
