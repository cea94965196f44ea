# HO9. One long built-in call cost a Python holder its lease, and the work ran on untold

Status: fixed

**Found by.** A tester, which is a model.

**How it showed.** Under a lease of 9 s, one `sum(range(n))` of 25 s sent no renewal. The whole site went to another query while it ran.

**Cause.** The client renewed on Python threads, which need the interpreter's lock.

**Fix.** A process's first reservation starts a second interpreter. It renews any lease of which half the promise has gone, and writes the new promise to memory that the holder reads, so a holder that wakes never takes its lease for lost.
It learns of the holder's end, however that comes, by a closed socket. It renews nothing for a holder that is stopped. The holder's own threads renew as before, so nothing rests on the stand-in unless they are late.

**Test.** `test_processes.py`: `test_a_call_that_keeps_the_interpreters_lock_keeps_its_lease` and `test_the_stand_in_ends_with_a_killed_holder`.

**Cost.** One more process for each program, and a descriptor for each held lease.

**What remains.** Such a call cannot be interrupted, so after a cancellation or a long outage `on_lost` still comes only when it returns. The stand-in says so on standard error. It does not kill the program, which may be doing other work.
On Windows, and in a frozen or embedded interpreter, there is no stand-in: [NEW2060](bug-NEW2060-python-without-a-stand-in.md).
