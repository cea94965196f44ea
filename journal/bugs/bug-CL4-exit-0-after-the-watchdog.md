# CL4. `run` exited with 0 for a job that was stopped half-way

Status: fixed

**Found by.** A tester that was a model.

**How it showed.** `run` was frozen past its lease. The watchdog stopped the job, which exited with 0, and so did `run`.

**Cause.** `run` took any command that had ended for one that had ended by itself.

**Fix.** The watchdog tells `run` before it sends a signal, and `run` also heeds the lease and the answer to `complete` (C2).

**Test.** `test_a_frozen_run_loses_its_command_and_says_so`, and the case 'it is frozen past its lease' of `test_holders_life.py`.

**The first case again.** Its script holds on real processes: five trials of five exit with 75 or 137.
