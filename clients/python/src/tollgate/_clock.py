"""Every reading of the time and every timed wait goes through here, so that tests can run in virtual time."""

import sys
import threading
import time

# The system's timers stop while the machine is suspended, so a long wait would end late.
LONGEST_WAIT_S = 0.25


def now() -> float:
    """Counts a suspend, during which a lease runs out elsewhere. All processes of a machine share this clock."""
    if sys.platform == "linux":
        return time.clock_gettime(time.CLOCK_BOOTTIME)
    elif sys.platform == "darwin":
        return time.clock_gettime(time.CLOCK_MONOTONIC)
    else:
        return time.monotonic()


def sleep(seconds: float) -> None:
    time.sleep(max(0.0, seconds))


def wait(condition: threading.Condition, until: float) -> None:
    """Returns when the condition is notified, at that time, or earlier. The caller checks what it waits for."""
    condition.wait(max(0.0, min(LONGEST_WAIT_S, until - now())))
