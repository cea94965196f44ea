# J26. A daemon outlived the lease of a killed `run`

Status: fixed

**Found by.** A reading of the code.

**How it showed.** A process that detached within half a second was never seen, and ran on.

**Cause.** The family was known only by listing descendants twice a second.

**Fix.** The command is started with a random number as its limit on file locks. Linux has not enforced that limit since 2.4,
every descendant inherits it through a new session or a cleared environment, and `/proc/PID/limits` shows it. `run` and its
watchdog stop every process that has it. The watchdog removes the command's file of arguments before it looks, and the command is
marked before it reads that, so none can start unseen.

**Test.** `test_run.py`: `test_a_kill_of_the_whole_group_leaves_the_watchdog`, whose daemon has no parent, session or variable in
common with the command.

**The first case again.** By its steps on real processes, in the tests above, which fail on the last release and pass now.

**Cost.** It works on Linux only. Work that another service starts, or whose limits `sudo` resets, is still out of reach.

**What else was tried or weighed.** A subreaper needs native code on JDK 17. A mark in the environment is lost by `env -i`, and by
programs that set their title. A cgroup needs rights that a user seldom has.
