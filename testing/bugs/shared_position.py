"""What a job writes to a file that it inherits from the caller of `run` should stay there."""

import json
import subprocess

from local import AGENTS, TOLLGATE, Cell, main, query

JOB = """{ echo header >&3; "$@" sh -c 'echo row >&3'; echo trailer >&3; } 3>out"""


def fault(cell: Cell) -> str | None:
    cell.found()
    (cell.folder / "query.json").write_text(json.dumps(query(1, id="job", max_wait_s=60)))
    run = [TOLLGATE, "run", "--url", cell.nodes[AGENTS[0]]["url"], "query.json", "--"]
    subprocess.run(["bash", "-ec", JOB, "caller", *run], cwd=cell.folder, check=True)
    lines = (cell.folder / "out").read_text().split()
    return None if lines == ["header", "row", "trailer"] else f"the file holds {lines}"


main(fault)
