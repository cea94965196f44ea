"""Wakes the main thread for a signal that it has slept through.

Python runs a handler on the main thread, between bytecodes or when a system call is interrupted. A signal that comes
just before the main thread blocks, or that goes to another thread, interrupts nothing, and its handler waits for good.
"""

import _thread
import inspect
import os
import signal
import time
from collections.abc import Callable

NUDGES, NUDGE_EVERY_S = 100, 0.1

_pipe: list[int] = []


def watch(number: int, is_awaited: Callable[[], bool]) -> None:
    """Call it on the main thread. An event loop that has the wake-up descriptor wakes that thread itself."""
    if _pipe or os.name != "posix" or signal.getsignal(signal.SIGURG) != signal.SIG_DFL:
        return
    # Under gevent or eventlet a new thread runs on this one, and would block it.
    if not inspect.isbuiltin(_thread.start_new_thread):
        return
    _pipe.extend(os.pipe())
    os.set_blocking(_pipe[1], False)
    other = signal.set_wakeup_fd(_pipe[1], warn_on_full_buffer=False)
    if other != -1:
        signal.set_wakeup_fd(other)
        return
    signal.signal(signal.SIGURG, _on_nudge)
    # It inherits this mask, and so takes no signal that the program blocks later.
    mask = signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
    try:
        # It never ends, so a program that joins all of `threading.enumerate()` must not see it.
        _thread.start_new_thread(_nudge, (_pipe[0], _thread.get_ident(), number, is_awaited))
    finally:
        signal.pthread_sigmask(signal.SIG_SETMASK, mask)


def forget() -> None:
    """A forked child has no watcher, and its signals are not its parent's."""
    if not _pipe:
        return
    other = signal.set_wakeup_fd(-1)
    if other != _pipe[1]:
        signal.set_wakeup_fd(other)
    if signal.getsignal(signal.SIGURG) is _on_nudge:
        signal.signal(signal.SIGURG, signal.SIG_DFL)
    while _pipe:
        os.close(_pipe.pop())


def _on_nudge(number: int, frame: object) -> None:
    """SIGURG is ignored by default. With a handler, it interrupts a system call and does nothing more."""


def _nudge(pipe: int, main: int, number: int, is_awaited: Callable[[], bool]) -> None:
    while numbers := os.read(pipe, 512):
        for _ in range(NUDGES if number in numbers else 0):
            time.sleep(NUDGE_EVERY_S)
            if not is_awaited() or signal.getsignal(signal.SIGURG) is not _on_nudge:
                break
            signal.pthread_kill(main, signal.SIGURG)
