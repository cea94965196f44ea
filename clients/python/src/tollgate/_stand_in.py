"""The process that renews a holder's leases when the holder's own renewals are late. `_cover` starts it."""

import json
import math
import os
import socket
import subprocess
import sys
import threading
from contextlib import suppress
from functools import lru_cache
from pathlib import Path

from . import _clock
from ._calls import Calls
from ._cover import HOLDER_LATE_AT, HOLDER_REPLACES, HOLDERS_TURN, Cover
from ._credentials import Credentials
from ._groups import LEAST_GAP_S
from ._nodes import Nodes
from .errors import TollgateError

# After this it looks again at whether the holder still wants the lease.
LONGEST_TRY_S = 10
# A holder whose threads run has noticed the end of its promise by then.
NOTICE_S = 1


def main(holder_pid: int) -> None:
    """Ends when the holder's end of the channel is closed, as it is however the holder ends."""
    with socket.socket(fileno=sys.stdin.fileno()) as channel:
        channel.setblocking(True)
        while (message := socket.recv_fds(channel, 1, 1))[0]:
            for descriptor in message[1]:
                threading.Thread(target=_keep, args=(Cover(descriptor), holder_pid), daemon=True).start()
                os.close(descriptor)


def _keep(cover: Cover, holder_pid: int) -> None:
    due, turn = 0.0, 0.0
    while (now := _clock.now()) < cover.until:
        if turn != cover.times[HOLDERS_TURN]:
            due, turn = 0.0, cover.times[HOLDERS_TURN]
        if now >= max(due, cover.times[HOLDER_LATE_AT]) and _runs(holder_pid):
            with suppress(TollgateError, OSError, ValueError):
                due = _renew(cover, turn)
        _clock.sleep(LEAST_GAP_S)
    if cover.until:
        _clock.sleep(NOTICE_S)
        if cover.until and _runs(holder_pid):
            print(f"tollgate: {cover.order['id']} has lost its lease, but its work runs on.", file=sys.stderr)


def _renew(cover: Cover, turn: float) -> float:
    """Returns when the next renewal is due."""
    order = cover.order
    deadline = min(cover.until, _clock.now() + LONGEST_TRY_S)
    answer = _calls_to(json.dumps(order["nodes"])).renew(order["id"], deadline)
    if not answer.record.held or answer.record.resumed_by not in (None, order["holder"]):
        if answer.record.lease_state == "completed" and cover.times[HOLDER_REPLACES]:
            return _clock.now()
        cover.stand_in_lost(answer.record.lease_state, turn)
        return math.inf
    # A lost lease stays lost.
    if _clock.now() < cover.until:
        cover.stand_in_has(answer.promised_until, turn)
    return answer.asked_at + answer.record.remaining_s / 3


@lru_cache(maxsize=16)
def _calls_to(nodes: str) -> Calls:
    settings = json.loads(nodes)
    return Calls(Nodes(settings["urls"], Credentials(*settings["credentials"])), LONGEST_TRY_S)


def _runs(pid: int) -> bool:
    """A holder that is stopped does no work, and its lease runs out as if it had no stand-in."""
    try:
        if sys.platform == "linux":
            state = Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2]
        else:
            state = subprocess.check_output(["ps", "-o", "stat=", "-p", str(pid)])
    except (OSError, subprocess.CalledProcessError):
        return False
    return not state.strip().startswith((b"T", b"t", b"Z"))
