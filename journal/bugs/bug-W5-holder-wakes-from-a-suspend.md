# W5. A holder that woke from a suspend ran on room that had gone to another query

Status: fixed

Found by a tester that was a model, with an emulated suspend. A Python holder slept past its lease, and its `check()` then passed with the whole `remaining_s`.

**Cause.** Every promise was counted on CLOCK_MONOTONIC, which on Linux stops in a suspend. So do the timers that renew a lease and tell of its loss.

**Fix.** Python reads CLOCK_BOOTTIME. All Java that counts promised time reads `BootClock`: the client (so `run`, Spark and the Trino router), the watchdog, workers, relays,
and a leader, which counts its loans' terms and its probes' ages. Both clients look at the clock a few times a second, in place of trusting one long timer.

**Options for Java 17,** which cannot call `clock_gettime`:

| option | result |
| --- | --- |
| JNA | Exact, but a native library cannot be shaded into the client's jar, and Spark has its own. |
| The date, whenever it steps forward | Setting the date would cost every holder its lease. It is used only where there is no `/proc`, as on macOS. |
| `/proc/uptime` at every reading | It moves in steps of 10 ms, and costs a system call for each frame and request. |
| `nanoTime`, plus the steps that `/proc/uptime` takes ahead of it | Chosen. The file is read when the date steps, and every 100 ms. |

Following the uptime's lead, and not only its steps, would be simpler. It would also correct the false clock rates of the fault test `clock-rates`, which would then test nothing.

**Test.** `BootClockTest`, two cases of `LeaseTest`, and two of `test_holders_life.py`, which suspend Java, Python, `run` and its watchdog through a preloaded library. Those two fail on the last release. No machine was really suspended.

**Not covered.** A hypervisor that pauses a guest and hides that from all its clocks. It stays among the assumptions.
