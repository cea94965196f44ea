"""KN29. A replica whose disk hangs does not end at SIGTERM. It needs gcc. CONTROL=1 leaves the disk well."""

import signal
import time

from rig import disks
from rig.cell import Cell
from rig.verdict import CONTROL, Verdict, main, need, until


def case() -> Verdict:
    with Cell() as cell:
        disks.prepare(cell)
        follower = next(name for name in cell.found() if name != cell.leader())
        cell.callback(cell.send, signal.SIGKILL, follower)
        disks.delay_syncs(cell, follower, 0 if CONTROL else 3600)
        cell.load()
        time.sleep(5)
        need(cell.alive(follower), "the replica to run")
        cell.send(signal.SIGTERM, follower)
        ended = bool(until(lambda: not cell.alive(follower), 120))
        return ended, "it has ended" if ended else "it still runs two minutes after SIGTERM"


main(case)
