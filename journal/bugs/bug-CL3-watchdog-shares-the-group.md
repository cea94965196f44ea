# CL3. Stopping `run`'s process group stopped its watchdog too

Status: fixed

**Found by.** A tester that was a model.

**How it showed.** After Ctrl-Z or a kill of the group, a job under `timeout` still worked 8 s after its cores had gone to another
query.

**Cause.** The watchdog was in `run`'s process group.

**Fix.** It starts in a session of its own.

**Test.** `test_run.py`: `test_a_kill_of_the_whole_group_leaves_the_watchdog` and
`test_a_frozen_run_loses_its_command_and_says_so`.

**The first case again.** Its script holds on real processes: the job takes no step after its lease, for either signal.
