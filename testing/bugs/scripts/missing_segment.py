"""ST3. The running leader loses a closed log file that a checkpoint covers. A follower that needs it never catches up.

CONTROL=1 empties the file instead.
"""

from rig.cell import Cell
from rig.verdict import CONTROL, Verdict, main, need, until


def case() -> Verdict:
    with Cell() as cell:
        leader, _, follower = cell.found()
        need(until(lambda: cell.leader() == leader, 60), "the preferred replica to lead")
        cell.kill(follower)
        cell.fill(75)
        lost = [file for file in cell.segments(leader) if file.stat().st_size > 1e7][1]
        if CONTROL:
            lost.write_bytes(b"")
        else:
            lost.unlink()
        cell.load()
        cell.start(follower)
        ready, damaged = cell.ready(follower, seconds=90), cell.metric(leader, "replica_damaged")
        return ready, f"the leader's replica_damaged is {damaged}, and the follower says {cell.health(follower)}"


main(case)
