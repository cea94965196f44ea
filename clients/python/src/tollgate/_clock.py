"""Every reading of the time and every timed wait goes through here, so that tests can run in virtual time."""

import threading
import time


def now() -> float:
    """All processes of a machine share this clock."""
    return time.monotonic()


def sleep(seconds: float) -> None:
    time.sleep(max(0.0, seconds))


def wait(condition: threading.Condition, until: float) -> None:
    """Returns when the condition is notified, or at that time."""
    condition.wait(max(0.0, until - now()))
