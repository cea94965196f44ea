# NEW3920. `compare` stops in silence at a violation

Status: fixed

`testing/workloads/compare "calm day ocean" tollgate`, from the manual, printed one row and exited with 1, with no message.
The scorer exits with 1 at a violation, and `set -e` then ended the script before it printed the row that names it. The violation was [a late decision](bug-NEW3420-decision-after-two-seconds.md).

It now prints every row, and then exits with 1. `test_compare.py` checks both.
