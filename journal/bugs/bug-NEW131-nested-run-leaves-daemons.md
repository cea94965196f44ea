# NEW131. The daemon of a `run` within a `run` outlived both leases

Status: fixed

**Found by.** A tester that was a model, by reading. It was then reproduced on real processes.

**How it showed.** The outer `run` was killed. Its watchdog stopped the inner `run` and that one's watchdog, and the inner command's daemon ran on.

**Cause.** A process has one mark, and the inner `run` replaces the outer one's.

**Fix.** An inner watchdog has the outer mark, names the inner one in its arguments, and starts before its command. A family takes on the mark of any watchdog among its members, before it sends a signal.

**Test.** `test_run.py`: `test_the_daemon_of_a_run_within_a_run_is_stopped`, on real processes. It is the first case, and fails without the fix.

**What else was weighed.** Marks that nest by their digits leave too few random ones, and a clash would kill another job.
