# CL12. A full stderr kept `run` from stopping its job

Status: fixed

**Found by.** A tester that was a model.

**How it showed.** With a reader that had stalled, a cancelled job worked for 59 s more.

**Cause.** `run` printed before it sent a signal. It also printed what is down on the thread that renews.

**Fix.** Once it has submitted, `run` prints only on a thread of its own, and waits for that only after the lease is released.

**Test.** `test_run.py`: `test_a_full_stderr_does_not_keep_the_command_alive`.

**The first case again.** Its script holds on real processes: the job stops 20 s after the cancellation, of 21 promised.
