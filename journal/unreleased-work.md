# Work that was left out

Commit a727598, which is in the history of main, holds work that never passed CI. It mixes fixes with features and with changes for speed.

| part | what became of it |
| --- | --- |
| Fixes to loans, Spark, relays, the report, the web page and the manifests | Carried over, with their tests. Each case was run again, or its journal file says that it was not. |
| Deadlines, floors, spare capacity, and schedulers with no admission in `replay` | Left out. |
| Packed records, early pins, a quicker planner and replay, and hand-overs from slow nodes | Left out. |

Its own journal describes all three. Starting from it and cutting out the last two was the other option. But they touch the stored formats and over 200 files, and they had loosened tests.

## What the fixes cost

`bin/tollgate bench peak --warm-up 10 --seconds 10`, on a machine of 32 cores that ran nothing else, with the two builds in turn:

| build | decisions a second | p99 wait, ms |
| --- | --- | --- |
| the last release, 00a83f6 | 28,351, 38,012, 36,918 | 512, 255, 271 |
| with the fixes to replication, the ledger, the planner and the server | 28,777, 29,079, 33,702 | 363, 381, 295 |

The ranges overlap, and the median is a fifth lower. No fix was timed by itself.

The same again, after the fixes to the seal, the witnesses, shrinks and waiting:

| build | decisions a second | p99 wait, ms |
| --- | --- | --- |
| 00a83f6 | 35,118, 38,241, 41,325 | 267, 250, 240 |
| 65ac48f | 31,005, 34,330, 32,290 | 320, 301, 308 |

The median is 16% lower, and the p99 wait a quarter longer.

And after nearly all of this release's fixes:

| build | decisions a second | p99 wait, ms |
| --- | --- | --- |
| 00a83f6 | 27,071, 37,500, 38,062 | 378, 281, 273 |
| a9b8b5a | 29,111, 35,084, 29,865 | 328, 299, 343 |

The median is a fifth lower. The ranges overlap, since the first run of 00a83f6 waited for its host's cores.

Of the 15 replays of Tollgate's prices in docs/prices.md, one refused more than the last release's page gave: `facebook` with waits, 2.25% of the value against 2.17%.
After the later fixes to the waiting line, which hold room for other cells' large queries, the traces without waits were unchanged. With waits, `facebook` refused 2.36%, `lcg` 4.34% where it had refused 4.30%, and `ctc` 1.39% where it had refused 1.30%.
