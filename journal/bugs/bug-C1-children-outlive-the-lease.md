# C1. The children of `run`'s command outlived the lease

Status: fixed

**Found by.** A tester that was a model.

**How it showed.** After Ctrl-C, or when the script ended first, its background children ran on, and the query was `completed`.

**Cause.** `run` stopped the family only if the command was still alive. Ctrl-C reaches the command and the JVM together, and the
command's death was often seen before the JVM's handler had run.

**Fix.** `run` always stops what is left before it ends the query, and waits until that is gone. It finds orphans as in J26. An
idle `cat` in the same process group gets any signal to the group at the same moment as the command, so its status says whether
the command was interrupted.

**Test.** `test_run.py`: `test_what_a_command_leaves_running_is_stopped_before_the_query_is_completed` and
`test_ctrl_c_stops_everything_and_cancels`.

**The first case again.** By its steps on real processes, in the tests above, which fail on the last release and pass now.

**Cost.** A command can no longer leave a daemon running on purpose.
