# NEW5122. A paused command runs at full speed for 5 s on another query's cores when `run` is interrupted

Status: open

Rank 2: work uses more than its room for a while. A tester that was a model found it, on a real cluster with no fault. An earlier tester had read it in the code.

**Promise.** A preempted command is paused, and 3 s after an admission no other holder uses what that has reserved. The manual also gives Ctrl-C a grace of up to 5 s, and does not say that the grace overrides the speed.

**Steps.** `testing/bugs/scripts/paused_command_runs_through_its_grace.py`

1. `run` a preemptible query for all 100 cores of a site. Its command catches SIGTERM, and finishes its step first.
2. Admit an urgent query for all 100 cores, and wait until the command is paused.
3. Send `run` SIGTERM, as Ctrl-C or a job scheduler would.

The command runs unpaused for 4.2 to 4.8 s, in 2 of 2 runs, although its speed is 0 and the whole site is another's. With no signal it does not run at all.

**Cause.** `Supervisor.run` calls `watchdog.unpause()` before `stopAll`, so that the command can act on SIGTERM. The grace is then a fifth of `lease_s`, at most 5 s, whatever the speed.
By the code, the same happens when the lease cannot be renewed. So one outage would wake every paused command at about the same time. That was not run.

**Cure to try.** Keep pacing through the grace. Give a command whose speed is under 1 no more than the 1 s at full speed that rigid work gets.
