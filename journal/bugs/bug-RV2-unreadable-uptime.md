# RV2. If the uptime could not be read, `run` left its command running with no lease

Status: fixed

**Found by.** A reviewer, which is a model, by reading. A tester, also a model, then showed it.

**How it showed.** When the FUSE server behind `/proc/uptime` ended, as lxcfs does on a restart, `run` and its watchdog both died, and the command ran on in another query's room.

**Cause.** Every reading of `BootClock` threw from then on, including those on the way to stopping the command.

**Fix.** The clock never throws. While the uptime is unknown, it runs on by `nanoTime`, and judges suspends by the date, as it does where there is no such file. So `run`, the Java client and the nodes go on working.

**Test.** `BootClockTest.aClockWhoseUptimeBecomesUnreadableRunsOnAndCountsSuspends`.

**What else was weighed.** Keeping the last offset is simpler, but a holder would then sleep through a suspend unawares.
