# NEW41. `run` could lose what its command wrote to an inherited file

Status: fixed

**Found by.** A tester that was a model, on real processes.

**How it showed.** With `3>out`, the caller's next write overwrote the command's. With `>out 3>&1`, the command's two streams overwrote each other. `run` exited with 0.

**Cause.** NEW9's fix opened each descriptor anew, so it shared no position with the caller's. Java 17 cannot hand a child the descriptor itself.

**Fix.** Java no longer starts the command. The launcher leaves a shell waiting on a pipe, which has the caller's own descriptors, limits and signal mask. Once the query is admitted, that shell runs
the command and writes its status to a file that Java holds open. So sockets and `flock` pass too.

**Test.** `test_run.py`: `test_the_command_shares_positions_locks_and_sockets_with_its_caller`, which fails without the fix.

**The first case again.** Its script holds on real processes. About twenty neighbours were compared with the bare command: closed streams, a named pipe, descriptors 10, 63 and 255, ignored signals, and Ctrl-Z and Ctrl-C at a terminal.
An exported `TMOUT` ended the first version's waiting shell, and is now in the test of NEW44.

**Cost.** One more idle shell for each `run`. Java cannot reap a child that it did not start, so `time` does not count the command's processor time. Descriptors still pass only on Linux, and through the launcher.
A caller that exports a function named after one of bash's own commands, such as `read`, gets an error and no start.

**What else was tried or weighed.** Refusing every such file would also refuse the usual `9>lock` of `flock`. `posix_spawn` needs native code on Java 17. The status in a zombie's `/proc/PID/stat` reads as 0 for a set-user-ID command.
