"""DV5. A raise of the feature level loses a race with a topology change, and then blocks a downgrade.

The refused raise stays in the log, where the last release cannot decode it. If the raise wins its race, the set-up has
failed. CONTROL=1 leaves the agents on the last release, so that no raise is tried.
"""

import random
import signal
import threading
import time
from pathlib import Path

from rig.api import Json, estate
from rig.cell import Cell
from rig.cluster import ONE_CELL
from rig.verdict import CONTROL, Verdict, main, need, until
from rig.workspace import TOLLGATE, release

OLD_RELEASE, OLD_LEVEL = "0.4.0", 3
RAISE_IN_SMILE = b"feature_level" + bytes([0xC0 + 2 * (OLD_LEVEL + 1)])


def topology(more_cores: int) -> Json:
    return estate({"a": 100 + more_cores, "b": 100, "c": 100}, [(a, b, 10, 0.02) for a, b in ("ab", "bc", "ac")], 100)


def restart(cell: Cell, launcher: Path, *nodes: str) -> None:
    cell.kill(*nodes, number=signal.SIGTERM)
    cell.start(*nodes, launcher=launcher)


def keep_editing(cell: Cell, at: str) -> None:
    closing = threading.Event()
    cell.callback(closing.set)

    def edit() -> None:
        while not closing.wait(random.random() * 0.3):
            cell.call("PUT", "/v1/topology", topology(next(cell.numbers)), at)

    for _ in range(40):
        threading.Thread(target=edit, daemon=True).start()


def case() -> Verdict:
    old = release(OLD_RELEASE)
    with Cell() as cell:
        cell.up(topology(0), *ONE_CELL, launcher=old)
        first, *others = cell.named(role="replica")
        for replica in first, *others:
            restart(cell, TOLLGATE, replica)
            need(cell.ready(replica), "the upgraded replica to be ready")
        keep_editing(cell, first)
        if not CONTROL:
            restart(cell, TOLLGATE, *cell.named(role="agent"))
            need(until(lambda: any(RAISE_IN_SMILE in log.read_bytes() for log in cell.segments(first)), 90), "a raise")
        follower = next(name for name in others if name != cell.leader())
        restart(cell, old, follower)
        cell.ready(follower, seconds=20)
        time.sleep(8)  # It can be ready for a moment before it meets the record.
        ready = cell.health(follower)[0] == 200
        need(cell.get("/v1/topology", first)["feature_level"] == OLD_LEVEL, "the raise to lose its race")
        said = [line for line in cell.log(follower).splitlines() if "feature_level" in line]
        need(ready or said, f"the replica to be ready, or to name the level: {cell.log(follower)[-600:]}")
        return ready, f"the level is {OLD_LEVEL}, and the downgraded replica is ready: {ready}. {said[-1:]}"


main(case)
