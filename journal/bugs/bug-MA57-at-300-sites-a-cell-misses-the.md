# MA57. At 300 sites, a cell misses the p99 of 0.5 s

Status: open

**Found by** a model that read the manual, the journal and the code of 0.6.0.

One of 24 cells missed it in the best run, and all 24 in another. The README has this under "Known issues", but the full list does not.

**Where it was admitted.** `README.md`, `docs/performance.md`, `journal/where-the-time-goes.md`

**The code.** Code not traced.

**It takes** full load at that size.

**A cure to try.** List it.
