# NEW101: a Python holder sleeps through SIGTERM

Status: fixed

**Found by** CI: `test_a_holders_life[it is stopped]` timed out once. The Python holder got SIGTERM, stayed alive, and kept its lease.

**Wrong guesses.** The launcher's change (NEW71), since the last line of the log was `run`'s. But the process that hung was the Python
holder, which runs beside it. A first attempt to repeat it, with a `with` block and no renewing thread, hung 0 times in 1,000.

**How it showed.** The test's holder against a scripted node, stopped as soon as it printed "working", on a busy machine: 4 of 1,952 hung.
Each was asleep in `read`, with no signal pending, and the client's handler still in place.

**Cause.** The client replaces SIGTERM's default action with a Python handler. CPython only notes a signal, and runs the handler on the main
thread, between bytecodes or when a system call is interrupted. A signal that comes after the last check and before the call blocks
interrupts nothing. Nor does one that goes to another thread. Handing the interpreter's lock to the renewing thread probably widens the gap.

**Fix.** `_wakeups.py`. A thread hears of SIGTERM through `signal.set_wakeup_fd`. While the handler has not run, it sends the main thread
SIGURG, which has a handler that does nothing. That interrupts the call, and the pending handler runs. Sending SIGTERM again was rejected:
it races with the handler's return to the default action, and a child that is stopped just after a fork writes to its parent's descriptor.
A wake-up descriptor that is already set is left to its event loop, and a program's own use of SIGURG is left alone.

**The fix's own bugs.** A tester found that under gevent the watcher became a greenlet, and hung the process. It is now started only if threads are real.
It also took a SIGTERM that the program had blocked, so it now starts with all signals blocked. `test_the_signals_watcher_takes_neither_the_main_thread_nor_a_blocked_signal` shows both.

**Cost.** One thread and one pipe in each process. Trio warns when it finds another library's wake-up descriptor (read, not run).
As with Ctrl-C, a handler still waits for a C function that does not return when it is interrupted. The work and its lease both go on until then.

**Tests.** `test_sigterm_wakes_a_main_thread_that_slept_through_it` has another thread take the signal while the main one is inside a write.
It hung without the fix. `test_an_event_loop_keeps_its_signals` guards asyncio. The first case, run as above, hung 0 times in 4,542.
