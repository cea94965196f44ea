"""Releases what this process holds when it ends, by SIGTERM too."""

import atexit
import os
import signal
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress

from . import _clock, _wakeups
from .errors import TollgateError

# After this a release is left to the lease's expiry, so that an outage does not hold up the process's end.
PATIENCE_S = 5
MOST_AT_ONCE = 128
TERMINATED_STATUS = 128 + signal.SIGTERM

# Each is given a deadline.
Release = Callable[[float], None]
releases: dict[object, Release] = {}
_main_blocks: set[object] = set()


class _Terminated(SystemExit):
    """Unwinds the main thread's blocks, so that their work is stopped before its lease is cancelled."""


def catch_sigterm() -> None:
    """A program that handles or ignores the signal itself is left to do so."""
    if _is_main() and signal.getsignal(signal.SIGTERM) == signal.SIG_DFL:
        with suppress(ValueError):  # Only the main interpreter may.
            signal.signal(signal.SIGTERM, _on_sigterm)
            _wakeups.watch(signal.SIGTERM, _is_catching)


@contextmanager
def block() -> Iterator[None]:
    """Marks a `with` block of the client's. Once SIGTERM has unwound them all, it takes its usual course."""
    catch_sigterm()
    mark = object()
    if _is_main():
        _main_blocks.add(mark)
    try:
        yield
    except _Terminated:
        if _main_blocks <= {mark}:
            _die()
        raise
    finally:
        _main_blocks.discard(mark)


@contextmanager
def meanwhile(release: Release) -> Iterator[None]:
    releases[release] = release
    try:
        yield
    finally:
        releases.pop(release, None)


def _is_main() -> bool:
    return threading.current_thread() is threading.main_thread()


def _is_catching() -> bool:
    return signal.getsignal(signal.SIGTERM) is _on_sigterm


def _on_sigterm(number: int, frame: object) -> None:
    signal.signal(signal.SIGTERM, signal.SIG_DFL)
    if _main_blocks:
        raise _Terminated(TERMINATED_STATUS)
    _die()


def _die() -> None:
    try:
        _release_all()
    finally:
        os.kill(os.getpid(), signal.SIGTERM)
        # The first process of a container is not killed by that.
        os._exit(TERMINATED_STATUS)


def _release_all() -> None:
    """Side by side, since each takes a round trip and a commit."""
    deadline = _clock.now() + PATIENCE_S
    helpers = []
    with suppress(RuntimeError):  # Some versions of Python start no thread once the program has ended.
        for _ in range(min(MOST_AT_ONCE, len(releases)) - 1):
            helper = threading.Thread(target=_release_some, args=(deadline,), name="tollgate exit", daemon=True)
            helper.start()
            helpers.append(helper)
    _release_some(deadline)
    for helper in helpers:
        helper.join(max(0.0, deadline - _clock.now()))


def _release_some(deadline: float) -> None:
    while releases and _clock.now() < deadline:
        with suppress(TollgateError, KeyError):
            releases.popitem()[1](deadline)


def _forget() -> None:
    """What a forked child inherits stays its parent's."""
    releases.clear()
    _main_blocks.clear()
    _wakeups.forget()
    if _is_catching():
        signal.signal(signal.SIGTERM, signal.SIG_DFL)


atexit.register(_release_all)
if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_forget)
