# C3. The clients leaked leases

Status: fixed

**Found by.** A tester that was a model.

**How it showed.** A lease stayed held, or was renewed for nobody: in Java after `replace` inside `try`, after closing the client,
and after `get(timeout)` gave up; in Python after a bad `actual`, SIGTERM, and `Unavailable`.

**Cause.** Each of these paths left the reservation without ending it.

**Fix.** In Java, closing a reservation completes the last of its replacements. Closing the client cancels what it holds or waits
for, and waits up to 5 s for that. An admission whose caller gave up, and has not come back for it in 5 s, is cancelled. In
Python, a bad `actual` is raised after the query is completed without it. SIGTERM, if the program has no handler, unwinds the main
thread's blocks, cancels the other threads' queries, and then kills the process as before. In both, an unanswered `reserve` may
still be repeated. If it is not, it is cancelled once the cluster has been answering for the client's patience, or when the client
or process ends.

**Test.** `HolderTest`, `LeaseTest.closingTheClientLosesAndCancelsItsLeases`, `test_leases.py`,
`test_a_bad_actual_is_raised_once_the_query_is_completed`, and the two cases 'it is stopped' of `test_holders_life.py`.

**The first case again.** The closed client, SIGTERM and the bad `actual` by their steps on real processes, in the tests above,
which fail on the last release. `replace` inside `try` and a `get` that gave up were run by hand on a real cluster, and left
nothing held. An unanswered `reserve` was run only in virtual time.

**Cost.** A Java program that closes its client and resumes later must call `abandon()` first. A Python program's SIGTERM is now
handled between bytecodes, so a long call into native code delays it.

**What else was tried or weighed.** Cancelling as soon as `reserve` fails would have broken the promise that it can be repeated.
Cancelling as soon as `get` times out would have broken callers that poll.
