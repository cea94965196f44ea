"""Another cluster's backup should be refused, even if the last release made it. OLD_HOME is a build of that release."""

import os
import shutil

from local import AGENTS, REPLICAS, Cell, main, until


def fault(cell: Cell) -> str | None:
    old = os.path.abspath(os.environ["OLD_HOME"]) + "/bin/tollgate"
    cell.found(old)
    cell.admit(1, reads=100)
    cell.back_up("twin", old)
    cell.run("down --dir c", old)
    shutil.rmtree(cell.folder / "c")

    cell.found(old)
    path = cell.admit(3600, reads=400)
    for name in AGENTS + REPLICAS[::-1]:
        cell.kill(name)
        cell.start(name)
        cell.await_ready()
    until(lambda: '"feature_level":2' in cell.call(AGENTS[0], "/v1/topology")[1].replace(" ", ""))
    return "an admitted query reads 404" if cell.forgets_on("twin", path) else None


main(fault)
