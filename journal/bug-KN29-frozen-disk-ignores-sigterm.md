# KN29. A replica on a frozen disk does not end at SIGTERM

Status: open

A replica's file system hangs, and the replica gets SIGTERM. It does not end.

**Found by** a model's reading of the journal, the manual and parts of the code.

**Cause.** The shutdown hook in `NodeCommand` has no time limit. It is the rest of [RA1](bug-RA1-acknowledged-and-never-stored.md).

**Right.** It exits within a bounded time. No fix was tried.

**Expected failure.** `testing/bugs/run --scripts KN29`. That script has not yet been seen to show it in its present form. Its syncs hang in a preloaded library, and not in the kernel.
