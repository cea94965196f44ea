"""W18. A replay in which each query may wait for its own duration takes over five times as long as one with no waits.

`replay` runs the leader's own code, so a live leader spends the same time. CONTROL=1 lets no query wait.
"""

import json
import subprocess
import sys
import time

from rig.verdict import CONTROL, Verdict, main
from rig.workspace import Workspace


def case() -> Verdict:
    with Workspace() as work:
        del work.environment["TOLLGATE_JAVA_OPTIONS"]
        subprocess.run([sys.executable, "-B", "testing/workloads/make.py", "storm", work.folder], check=True)
        with (work.folder / "trace.jsonl").open() as lines, (work.folder / "waiting.jsonl").open("w") as waiting:
            for line in map(json.loads, lines):
                line["query"]["max_wait_s"] = 0 if CONTROL else min(3600, line["query"]["duration_s"])
                print(json.dumps(line), file=waiting)
        replay = "replay", "--topology", work.folder / "topology.json", "--trace"
        began = time.monotonic()
        work.tollgate(*replay, work.folder / "trace.jsonl", timeout_s=180)
        plain_s = time.monotonic() - began
        try:
            work.tollgate(*replay, work.folder / "waiting.jsonl", timeout_s=5 * plain_s)
        except subprocess.TimeoutExpired:
            return False, f"it took {plain_s:.0f} s with no waits, and over five times that with them"
        return True, f"it took {plain_s:.0f} s with no waits, and {time.monotonic() - began - plain_s:.0f} s with them"


main(case)
