# A replaced process of the first release was counted, and an admission was lost

Status: fixed

Found by a tester that was a model, on real processes. In the middle of an upgrade, a replaced machine's process led on beside its replacement.

**Cause.** The first release's requests name no process, and all such were trusted.

**Fix.** They are refused, in both directions, with the cure: that release no longer runs beside this one. Its folders still open. Refusing them showed that notices to copy a checkpoint had never been
signed either. They are now, and an unsigned one is taken only while the sender's name leads to its latest process.

**Test.** `RatisInternalsTest.aProcessThatDoesNotNameItselfIsRefused`.

**Rerun.** The case needs both releases in one cell, so it can no longer be set up. On real processes, the first upgraded replica stays out, and its `/health` gives the cure.
A copy of the case goes on through the same faults if the old process cannot commit, and then requires that the cell serves and gives the site to one query only. From 0.1.0 to 00a83f6 it fails: the admission is lost.
From 00a83f6 to this release it holds: the old process admitted nothing.
