"""ST5. The preferred replica reaches the leader, but no majority. The leader hands it the lead again and again.

CONTROL=1 cuts the link between the other two running replicas.
"""

import time

from rig.api import pinned
from rig.cell import Cell
from rig.verdict import CONTROL, Verdict, main, need


def handovers(cell: Cell) -> int:
    return sum(log.read_text().count("Handing the lead back") for log in cell.dir.glob("logs/*replica*.log"))


def case() -> Verdict:
    with Cell() as cell:
        preferred, second, third, *rest = cell.found(5)
        end = second if CONTROL else preferred
        wires = cell.wire(end, third), cell.wire(third, end)
        time.sleep(5)
        need(cell.ready(), "the cell to be ready")
        cell.kill(*rest)
        for wire in wires:
            wire.cut()
        time.sleep(10)
        cell.submit("works", pinned(1, "s3"))
        before = handovers(cell)
        cell.load()
        time.sleep(90)
        futile = handovers(cell) - before
        return futile < 2, f"the lead was handed over {futile} times in 90 s in which nothing changed"


main(case)
