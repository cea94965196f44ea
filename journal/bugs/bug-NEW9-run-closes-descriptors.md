# NEW9. `run` closed its caller's descriptors

Status: fixed

**Found by.** A tester that was a model.

**How it showed.** A job that was given `<(...)` counted no rows, and `run` exited with 0.

**Cause.** Java closes all but the first three descriptors in a child.

**Fix.** The launcher lists those that it inherited, and the command's shell opens each again through `/proc`, at the same
position. If that fails, the command does not start. `run` says so if one is a socket, which cannot be opened again.

**Test.** `test_run.py`: `test_the_command_gets_its_callers_descriptors`.

**The first case again.** Its script holds on real processes: the job counts 100 of 100 rows.

**Cost.** A file is opened anew, so the command shares neither its position nor its locks with the caller, and one that is open
only for writing is appended to. It works on Linux only. That lost output, and [NEW41](bug-NEW41-run-shares-no-position.md) has replaced this fix.
