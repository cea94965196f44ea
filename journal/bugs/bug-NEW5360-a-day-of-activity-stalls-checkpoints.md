# NEW5360. With 10,000 busy tenants, a day of activity fills the heap and stalls checkpoints

Status: open

Found by a model's reading, and measured on `TenantDay` alone. It has not been shown on real processes, which would take a day of traffic.

**How it shows.** 10,000 listed tenants each had a query in every slot of five minutes, and a refusal in every third. Their counts took 449 MB of heap. Copying them took 0.8 s and 246 MB more, and `LedgerMachine` does that for each checkpoint, on the thread that applies the log.

**Cause.** Each slot is an object in a tree, with another tree for its refusals, and `TenantDay.stored` copies them all.

**Not tried.** A slot that has ended could be packed into bytes, and shared with the checkpoint until something changes it.

**Test.** `TenantDayTest.aCheckpointCopiesOnlyTheSlotsThatHaveChanged`, marked `@KnownBug`.
