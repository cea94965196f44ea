# A replica's resident memory grows

Status: open

Under steady load a replica's memory outside the heap keeps growing slowly for at least 45 minutes, and no bound for it has been shown.

Seen once by a tester that was a model: from 990 to 1,117 MB between minutes 10 and 28, with a fixed heap.

**What I tried.** Three replicas with a touched heap of 512 MB took 250 queries a second for 47 minutes, on a very busy machine. The leader had 859 MB at minute 4, 885 at minute 22, 898 at minute 36 and 923 at minute 47.
The followers had about 25 MB less. At minute 37 the JVM accounted for 752 MB, so about 145 MB was RocksDB's and the allocator's.

RocksDB's settings allow 96 MiB of block cache and 192 MiB of write buffers, and the cache fills as the history grows. The growth seen is within that, so I expect that it levels off. I had no time for a run long
enough to show it, and changed nothing. 
`testing/bugs/resident_memory.py` repeats the measurement in 30 minutes, as an expected failure. I ran that script only for 45 s.
