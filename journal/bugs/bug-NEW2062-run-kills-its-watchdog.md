# NEW2062. `run` stopped its own watchdog along with the command

Status: fixed

**Found by.** A tester, which is a model, trying the fix for [HO8](bug-HO8-run-under-a-lock-limit.md). No release had it.

**How it showed.** After SIGTERM and then SIGKILL to `run`, a command that was slow to end ran on past its lease. Every `run` also said that its command had left processes running.

**Cause.** `run` noted which children were not the command's before it started the watchdog.

**Fix.** It notes them afterwards.

**Test.** `test_run.py`: `test_a_kill_during_the_grace_leaves_the_watchdog` and `test_a_command_that_leaves_nothing_running_is_not_said_to`.
