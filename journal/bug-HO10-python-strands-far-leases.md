# HO10. On SIGTERM, Python strands most of its leases if the cell is far away

Status: open

32 threads hold a lease of 600 s each, at a cell across three continents. The process ends 5.2 s after SIGTERM, and 23 leases stay held, though the cluster was answering.

**Found by** a tester that was a model, on real processes.

**Cause.** `_exits.py` releases them one at a time, within 5 s for all.

**Right.** All are cancelled. No fix was tried.

**Expected failure.** `testing/bugs/run --scripts HO10` shows it.
