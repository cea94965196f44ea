"""W19. 50,000 queries wait for a site, which is freed. With 10,000 tenants, that takes far longer than with 20.

`replay` runs the leader's own code, so a live leader spends the same time. CONTROL=1 has 20 tenants both times.
"""

import subprocess
import time

from rig.api import estate, query
from rig.verdict import CONTROL, Verdict, main
from rig.workspace import Workspace


def replay_s(work: Workspace, tenants: int, limit_s: float) -> float:
    lines = [{"at_s": 0, "runs_s": 15, "query": query(9600, id="fill", value=1e6)}]
    for n in range(50_000):
        waiter = query(10, id=f"w{n}", tenant=f"t{n % tenants}", duration_s=1, max_wait_s=600)
        lines.append({"at_s": 1 + n / 5000, "runs_s": 1, "query": waiter})
    files = "--topology", work.save("topology.json", estate({"a": 9600})), "--trace", work.save("trace.jsonl", lines)
    began = time.monotonic()
    work.tollgate("replay", *files, timeout_s=limit_s)
    return time.monotonic() - began


def case() -> Verdict:
    with Workspace() as work:
        del work.environment["TOLLGATE_JAVA_OPTIONS"]
        few_s = replay_s(work, 20, 180)
        try:
            many_s = replay_s(work, 20 if CONTROL else 10_000, 4 * few_s)
        except subprocess.TimeoutExpired:
            return False, f"it took {few_s:.0f} s with few tenants, and over four times that with many"
        return True, f"it took {few_s:.0f} s with few tenants, and {many_s:.0f} s with many"


main(case)
