# NEW2060. Where Python cannot start a second interpreter, one long built-in call still costs the lease

Status: open

**Found by.** The model that fixed [HO9](bug-HO9-python-busy-interpreter.md).

**How it shows.** On Windows, or in a frozen or embedded interpreter, a call that keeps the interpreter's lock for two thirds of `lease_s` or more can lose the lease while it runs. The client logs a warning at each reservation.

**Cause.** The stand-in is started from `sys.executable`, which there is the application itself. It is given its leases as descriptors over a Unix socket.

**Test.** `test_processes.py`: `test_a_call_that_keeps_the_interpreters_lock_keeps_its_lease[frozen]`, which is expected to fail.
