"""Has another process stand in for this one's renewals, which stop while a call keeps the interpreter's lock."""

import atexit
import json
import logging
import mmap
import os
import socket
import subprocess
import sys
import tempfile
import threading
from pathlib import Path
from typing import Any, BinaryIO

from . import _clock
from .errors import NoStandIn

LOG = logging.getLogger(__package__)
PATIENCE_S = 10
# Each is one aligned word with one writer, so that no reader sees half of a write.
HOLDERS_UNTIL, HOLDER_LATE_AT, HOLDERS_TURN, STAND_INS_UNTIL, STAND_INS_TURN = range(5)
HOLDER_REPLACES, LOST_AT, LOST_STATE, LOST_TURN = range(5, 9)
TIMES_BYTES = 72
# A lease that is lost while it is held has been resumed by another.
STATES = ("held", "completed", "cancelled", "expired")
# Room for a longer ID and name. It takes no memory until it is written.
SPARE_BYTES = 1 << 16
# It forks, so that a program which waits for all its children does not wait for it.
START = """
import os, sys
if os.fork():
    os._exit(0)
sys.path = [*filter(None, sys.path), sys.argv[1]]
from tollgate._stand_in import main
main(int(sys.argv[2]))
"""

_lock = threading.Lock()
_channel: socket.socket | None = None


class Cover:
    """The memory that a holder, its forked children and its stand-in share: nine words, and then the order as JSON.

    A replacement begins a new turn in the same memory, since a child that was forked earlier would see no other.
    """

    def __init__(self, descriptor: int) -> None:
        self._memory = mmap.mmap(descriptor, 0)
        self.times = memoryview(self._memory)[:TIMES_BYTES].cast("d")

    @property
    def order(self) -> Any:
        return json.loads(self._memory[TIMES_BYTES : self._memory.find(b"\0", TIMES_BYTES)])

    def give(self, order: dict[str, Any]) -> None:
        self._memory.seek(TIMES_BYTES)
        self._memory.write(json.dumps(order).encode() + b"\0")
        self.times[HOLDERS_TURN] += 1

    def stand_in_has(self, until: float, turn: float) -> None:
        """The turn is written last, and read first, so that an old query's promise never counts for a new one."""
        self.times[STAND_INS_UNTIL] = max(self._stand_ins_until(turn), until)
        self.times[STAND_INS_TURN] = turn

    def stand_in_lost(self, state: str | None, turn: float) -> None:
        self.times[LOST_AT] = _clock.now()
        self.times[LOST_STATE] = STATES.index(state if state in STATES else "expired")
        self.times[LOST_TURN] = turn

    @property
    def lost_state(self) -> str | None:
        """The lease's state, if the stand-in has heard that it is no longer the holder's."""
        return STATES[int(self.times[LOST_STATE])] if self.times[LOST_TURN] == self.times[HOLDERS_TURN] else None

    def _stand_ins_until(self, turn: float) -> float:
        return self.times[STAND_INS_UNTIL] if self.times[STAND_INS_TURN] == turn else 0

    @property
    def until(self) -> float:
        """0 once the holder has let go."""
        holders = self.times[HOLDERS_UNTIL]
        if self.lost_state:
            return min(holders, self.times[LOST_AT])
        return holders and max(holders, self._stand_ins_until(self.times[HOLDERS_TURN]))

    def holder_has(self, until: float) -> None:
        """The holder renews after a third of its promise, so at half it is late."""
        self.times[HOLDER_LATE_AT] = (_clock.now() + until) / 2
        self.times[HOLDERS_UNTIL] = until


def require() -> None:
    """Starts the stand-in, unless it runs."""
    try:
        with _nameless_file(), _lock:
            _open_channel()
    except (OSError, subprocess.SubprocessError) as fault:
        raise NoStandIn(str(fault)) from fault


def cover(order: dict[str, Any], until: float) -> Cover | None:
    """None if there can be no stand-in. The holder's own threads renew the lease either way."""
    try:
        with _nameless_file() as file:
            file.truncate(TIMES_BYTES + len(json.dumps(order)) + SPARE_BYTES)
            made = Cover(file.fileno())
            made.give(order)
            made.holder_has(until)
            _send(file.fileno())
            return made
    except (OSError, subprocess.SubprocessError) as fault:
        LOG.warning("%s is not renewed during a call that keeps the interpreter's lock: %s", order["id"], fault)
        return None


def _nameless_file() -> BinaryIO:
    """A container may have no folder to write in."""
    if hasattr(os, "memfd_create"):
        return os.fdopen(os.memfd_create("tollgate"), "r+b")
    return tempfile.TemporaryFile()


def _send(descriptor: int) -> None:
    with _lock:
        socket.send_fds(_open_channel(), [b"+"], [descriptor])


def _open_channel() -> socket.socket:
    global _channel
    if _channel and _has_ended(_channel):
        _channel.close()
        _channel = None
    _channel = _channel or _start()
    _channel.settimeout(PATIENCE_S)
    return _channel


def _has_ended(channel: socket.socket) -> bool:
    """The stand-in never writes."""
    channel.setblocking(False)
    try:
        return not channel.recv(1)
    except BlockingIOError:
        return False
    except ConnectionError:
        return True


def _start() -> socket.socket:
    interpreter = Path(sys.executable or "").name.lower()
    if os.name != "posix" or hasattr(sys, "frozen") or not interpreter.startswith(("python", "pypy")):
        raise OSError("No second interpreter can be started here.")
    ours, its = socket.socketpair()
    with its:
        command = [sys.executable, "-SBc", START, str(Path(__file__).absolute().parents[1]), str(os.getpid())]
        subprocess.run(command, stdin=its.fileno(), stdout=subprocess.DEVNULL, start_new_session=True, check=True)
    return ours


def _forget() -> None:
    """A stand-in ends with the last copy of its channel, so a forked child keeps none."""
    global _channel, _lock
    if _channel:
        _channel.close()
    _channel, _lock = None, threading.Lock()


atexit.register(_forget)
if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_forget)
