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

## How exact the hours are

Spare counts when its site tells of it, within a minute. A killed agent loses what it has not told. A query that ends at a node other than the one that it asks for speeds is charged up to 2 s more.

While a whole cell is down for over a minute, a lease counts only for its `lease_s`, since its holder must then stop. That figure is rounded down to two digits. The time that a restored backup lacks counts as such an outage.

Once it knows the date, reports move that usage to its true time, to within about a minute and 1% of any time that only monotonic clocks measured.

Usage stays undated if the cell's leader and its agents all restarted before the date was known. Those rows are in the one report that covers their latest possible time, so add them to a total, but not to a day. `history` leaves such queries out, and says how many.
