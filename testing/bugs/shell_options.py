"""Shell options that the caller of `run` exports should reach its command."""

import json
import subprocess

from local import AGENTS, TOLLGATE, Cell, main, query

JOB = """set -o pipefail; export SHELLOPTS; "$@" bash -c 'echo $SHELLOPTS' """


def fault(cell: Cell) -> str | None:
    cell.found()
    (cell.folder / "query.json").write_text(json.dumps(query(1, id="job", max_wait_s=60)))
    run = [TOLLGATE, "run", "--url", cell.nodes[AGENTS[0]]["url"], "query.json", "--"]
    options = subprocess.check_output(["bash", "-c", JOB, "caller", *run], cwd=cell.folder, text=True).strip()
    return None if "pipefail" in options else f"the command has only {options}"


main(fault)
