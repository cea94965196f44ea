# RV5. A coarse uptime made a leader's clock run fast, so it freed promised room

Status: fixed

**Found by.** A reviewer, which is a model, by reading. A tester, also a model, then showed it.

**How it showed.** With whole seconds in `/proc/uptime`, as under older lxcfs, cores that were promised for 59.8 s went to another query after 56 s.

**Cause.** `BootClock` took each forward step of the uptime for a suspend, and forgot each lag before it.

**Fix.** An uptime is trusted to hundredths only if it has shown a fraction, and has never fallen behind the awake clock. Otherwise a suspend is measured by the date, and the uptime only shows whether the date was set.

**Test.** `BootClockTest.aCoarseUptimeGainsNoTimeAndLosesNoSuspend`.

**Cost.** On such a machine, setting the date forward by up to about three seconds counts as a suspend.

**What else was weighed.** Measuring steps from the highest offset seen still gains up to a second while it finds that offset, and can then miss a second of a suspend.
