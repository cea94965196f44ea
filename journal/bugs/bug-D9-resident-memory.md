# A replica's resident memory grew for half an hour and more

Status: not a bug

Seen once by a tester that was a model: from 990 to 1,117 MB between minutes 10 and 28, with a fixed heap. A run of 47 minutes at 250 queries a second was still growing at its end.

**Cause.** RocksDB's block cache was filling. It holds 96 MiB, and is full after about 500,000 queries. Resident memory was level after 800,000, which at that rate is 53 minutes. Nothing was changed.

**The run.** Three replicas with a touched heap of 512 MB took 750 queries a second for an hour, 2.7 million in all. I tracked the JVM's native memory, glibc's `mallinfo2`, and RocksDB's own figures, which a copy of the build
printed. These are the leader's, in MB. The followers' were alike.

| minute | resident | JVM's own count | in use from malloc | block cache | tables on disk |
| --- | --- | --- | --- | --- | --- |
| 5 | 768 | 636 | 92 | 39 | 42 |
| 14 | 836 | 637 | 144 | 95 | 148 |
| 20 | 850 | 639 | 170 | 95 | 191 |
| 30 | 850 | 639 | 158 | 95 | 300 |
| 39 | 848 | 640 | 150 | 95 | 398 |
| 54 | 852 | 640 | 138 | 95 | 544 |

| part | bound |
| --- | --- |
| block cache, with the indexes and filters | 96 MiB |
| write buffers | 192 MiB. Checkpoints flush them, and the leader's stayed within 40. |
| open tables | 512 files. They took 0.1 MB, and were the only figure of RocksDB's that rose with the history. |
| freed, and kept by glibc | None is set. It swung between 35 and 70 MB, with no trend. |

In the last four minutes I overloaded the same cores with other tests, and the leader changed twice. Each replica then rose by 11 to 30 MB: more threads, and more freed memory that glibc kept. Its memory in use from malloc stayed in the earlier range.

**Not shown.** A run of days, or with the optimizing compiler, which `up` turns off on few cores. An hour hides a leak of less than a few bytes a query.

**Test.** The expected failure measured minutes 10 to 30 at 250 queries a second, while the cache fills. It is now `testing/benchmarks/resident_memory.py`, with the same limit of 10 MB, three times the rate, and minutes 18 to 54.
The run above had that load and is within the limit there, but was sampled by other means: I did not run the changed script to its end.
