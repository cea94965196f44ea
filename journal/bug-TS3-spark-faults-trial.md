# TS3. Spark's `faults` trial fails, and so does not test a killed driver

Status: open

In `testing/spark/run faults`, the case "killed: the driver" says "no files are in use, so their removal cannot be checked". The other nine pass. CI does not run this trial.

**Found by** a tester that was a model, on real processes.

**Cause.** The case wants two scratch folders during the transfer. But its statement has run before, so the extension has learnt to scan at fra through the relays, and sin has no scratch folder.

**Right.** The case uses a statement that has not run, and so tests that a killed driver's files are removed. No fix was tried.

**No expected failure.** The trial itself shows it. It was not run again for this entry.
