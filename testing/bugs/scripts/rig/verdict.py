"""A script's result. It exits with 1 while its bug exists, 0 once that is gone, and 2 if its set-up failed."""

import contextlib
import os
import signal
import sys
import time
import traceback
from collections.abc import Callable
from pathlib import Path
from typing import NoReturn, TypeVar

ROOT = Path(__file__).resolve().parents[4]
CONTROL = os.environ.get("CONTROL") == "1"
SHOWS = "The bug shows:"

T = TypeVar("T")
Verdict = tuple[bool, str]
"""Whether the result was right, and what was seen."""


def main(case: Callable[..., Verdict]) -> NoReturn:
    """Runs the case from the root of the repository, with the command line's arguments."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    os.chdir(ROOT)
    try:
        right, seen = case(*sys.argv[1:])
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print("It holds:" if right else SHOWS, *seen.split())
    sys.exit(0 if right else 1)


def need(value: T | None, what: str) -> T:
    if not value:
        raise RuntimeError(f"The set-up needs {what}")
    return value


def until(check: Callable[[], T], seconds: float, pause_s: float = 0.3) -> T | None:
    """The first true value of `check`, or None after that long."""
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        with contextlib.suppress(OSError):
            if value := check():
                return value
        time.sleep(pause_s)
    return None
