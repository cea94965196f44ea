"""What bash does before the first line of bin/tollgate should not reach the command of `run`."""

import json
import os
import subprocess

from local import AGENTS, TOLLGATE, Cell, main, query


def fault(cell: Cell) -> str | None:
    cell.found()
    (cell.folder / "query.json").write_text(json.dumps(query(1, id="job", max_wait_s=60)))
    (cell.folder / "profile").write_text("echo from BASH_ENV")
    url = cell.nodes[AGENTS[0]]["url"]
    run = [TOLLGATE, "run", "--url", url, "--new-id", "query.json", "--", "/bin/echo", "ran"]
    faults = []
    for name, value in (("BASH_ENV", "./profile"), ("SHELLOPTS", "onecmd")):
        said = subprocess.check_output(run, cwd=cell.folder, env={**os.environ, name: value}, text=True)
        if said != "ran\n":
            faults.append(f"with {name} the output is {said!r}")
    return ", and ".join(faults) or None


main(fault)
