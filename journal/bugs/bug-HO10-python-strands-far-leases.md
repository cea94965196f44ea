# HO10. On SIGTERM, Python strands most of its leases if the cell is far away

Status: fixed

32 threads hold a lease of 600 s each, at a cell across three continents. The process ends 5.2 s after SIGTERM, and 23 leases stay held, though the cluster was answering.

**Found by** a tester that was a model, on real processes.

**Cause.** `_exits.py` releases them one at a time, within 5 s for all.

**Fix.** Up to 128 threads release them side by side.

**Test.** `test_processes.py`: `test_an_ending_process_releases_its_leases_side_by_side`.
