# NEW540: The scorer of deadlines does not start

Status: fixed

`testing/workloads/on_time.py` failed with an `ImportError`, and so did the command that the manual gives for its figures on deadlines.

**Cause.** The script was brought over without the change to `score.py` that it needs: a function for a placement's needs at full speed, and a check that allows for floors. Nothing in CI ran either script.

**Fix.** `score.py` has that change, and CI runs `test_on_time.py`.
