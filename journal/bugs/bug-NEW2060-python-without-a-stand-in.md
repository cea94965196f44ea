# NEW2060. Where Python cannot start a second interpreter, one long built-in call still costs the lease

Status: fixed

**Found by.** The model that fixed [HO9](bug-HO9-python-busy-interpreter.md).

**How it shows.** On Windows, or in a frozen or embedded interpreter, a call that keeps the interpreter's lock for two thirds of `lease_s` or more can lose the lease while it runs. The client logs a warning at each reservation.

**Cause.** The stand-in is started from `sys.executable`, which there is the application itself. It is given its leases as descriptors over a Unix socket.

**Fix.** `reserve` and `resume` start the stand-in first, and raise `NoStandIn` if they cannot, before anything is submitted. A program that makes no such calls says so with `stand_in=False`.
A fork with no `exec` would serve a frozen program on Linux, but copies locks that other threads hold, and does nothing for Windows. It was not built.

**Cost.** Such programs now fail until they pass that option, or use `tollgate run`.

**Test.** `test_processes.py`: `test_a_program_that_can_have_no_stand_in_is_refused_before_it_submits`.
