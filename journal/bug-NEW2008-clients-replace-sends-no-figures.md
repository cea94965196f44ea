# NEW2008. With the clients' `replace`, a replaced query's figures are still dropped

Status: open

Found by a tester that was a model, after the fix of [LE5](bug-LE5-replaced-actual-dropped.md). In Java, the old reservation was completed with 900 GB and the new one with 100. The history had 100.

**Cause.** Both clients complete the old ID, with no figures, as soon as the replacement is admitted. Only that first completion can write a report.

**Cure, not tried.** The ledger takes one report for a replaced ID even after its room is freed, and the clients send the figures that they are given later.

**Test.** The expected failure in `SupersededPromisesTest` shows the ledger's half.
