# MA51. A record forgets that it was preempted, and late figures are dropped

Status: open

**Found by** a model that read the manual, the journal and the code of 0.6.0.

A cell keeps `lease.preempted` for its latest 10,000 stops, and then the record says only `cancelled`. A replaced query's `actual` is dropped after 16,384 further completions.

**Where it was admitted.** `docs/preemption.md`, `journal/charging.md`, `journal/replacing.md`

**The code.** Code read. `core/ledger/src/main/java/dev/tollgate/ledger/SpareBook.java:16,99`, `core/ledger/src/main/java/dev/tollgate/ledger/AwaitedReports.java:15`.

**It takes** plain use.

**A cure to try.** Read the `preempt` event from the history.
