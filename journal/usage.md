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
