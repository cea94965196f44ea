# A faster replay

This work was done in a727598. Its changes to `replay` itself were kept. Those to the loans, gossip, names and the JVM's options were left out.

The aim was twice the speed of 00a83f6, on `day` and on `wide`. All times are from a 32-core machine at a load average of 30 to 300, where one command took from 13 to 30 s,
so only neighbouring runs compare.

| whole command, `make.py` seed 1 | 00a83f6: wall, CPU seconds | now |
| --- | --- | --- |
| `day`, three pairs in turn | 30.5, 58; 29.1, 55; 25.5, 49 | 22.9, 40; 22.2, 38; 17.7, 36 |
| `wide`, one pair side by side | 251, 279 | 76, 202 |

So `wide` meets the aim in wall time, and `day` does not, on that machine. Neither does in CPU time.

## Where the time went

I expected the planner to lead. It was 14% of the main thread on `day`, and 17% on `wide`. The rest is the cluster. `day` took 22 million steps for 240,000 queries:
9 million for probes, 7 million wake-ups of leaders, and 3.4 million for requests, most of them renewals. On `wide`, gossip and loans were over a third.
The compiler was a third of the process. After the changes below, nothing but the planner has over a tenth.

| change | what it saves by itself |
| --- | --- |
| A timing wheel for the next second's steps | The scheduler was 12% of the main thread, and is about 5%. [A ring of heaps](solver.md) had gained nothing. |
| With no losses, an agent's answers are worked out as the probe leaves | 4.5 million steps on `day` |
| A leader takes no turn after an echo that secures nothing | Up to 4.5 million turns |
| With no losses, a lease is renewed 5 s before its end | A renewal every 25 s, for one every 10 |
| A loan's counters in two arrays by line, not in the ledger's table | Hearing gossip fell from 12% of `wide` to 8% |
| Less inlining | 27.6 s of user time fell to 21.0, and wall time from 15.9 to 14.6 |
| Huge pages, and a young generation that does not grow | 14.6 to 14.0 s. The heap had grown to 5 GB, and touching that took up to 10 s of system time. |
| Cells side by side | 16.1 to 12.8 s on `day`, at the same CPU time |

Flat tables for names, and fewer streams and maps in gossip and probes, were not timed apart. The quick compiler alone took 31 s for 17.

## Cells side by side

Without losses, cells affect each other only by gossip, which takes tens of milliseconds between regions. So each has a world and a clock of its own, and all run a window of that
length before they exchange their gossip. Windows lie on a fixed grid, so neither threads nor samples change the output.

Spare capacity joins all cells with no delay. Running in step would have left traces with deadlines on one thread. Instead the speeds are worked out after each window,
at their true times, and only a client's completion is late, by up to 40 ms.

A window of `day` holds about 70 µs of work, in three uneven parts. A pool's thread takes about that long to wake, so the helpers spin for 50 µs. That wastes cores on a sparse
trace, and on a busy machine all wait for a helper that has lost its core. So a replay tries both ways every half second, and keeps the threads only while they gain a fifth.
Letting a cell run further ahead of those that are far from it should balance `day` better. It was not tried.

## With deadlines

Planning is 45% of `storm`, nearly all for queries that wait. Each try makes up to three plans: a floor, the lowest bill on an idle estate, and a place on spare.
The second could be kept between tries. When the third fails, 6% of the replay goes to finding a reason that nobody reads. Neither was changed.

## What misled me

With full inlining, async-profiler gave trivial getters a tenth of the time. `-XX:MaxInlineLevel=2 -XX:FreqInlineSize=50` gave profiles that held up.
