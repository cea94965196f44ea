"""FI13. In a replay with deadlines, other tenants run on a tenant's guaranteed cores, and its own query ends late.

CONTROL=1 has the other tenant send nothing meanwhile.
"""

import re

from rig.api import Json, estate, query
from rig.verdict import CONTROL, Verdict, main, need
from rig.workspace import Workspace


def line(at_s: int, tenant: str, cores: int, seconds: float, within_s: int) -> Json:
    body = query(cores, id=f"{tenant}{at_s}@a", tenant=tenant, duration_s=seconds, finish_within_s=within_s)
    return {"at_s": at_s, "runs_s": seconds, "query": {**body, "compute_sites": ["a"]}}


def case() -> Verdict:
    topology = estate(
        {"a": 100, "b": 1}, [("a", "b", 10, 0)], tenants=[{"name": "gold", "guaranteed_cores": {"a": 80}}]
    )
    lines = [line(2 * n, tenant, 1, 1, 3) for n in range(10) for tenant in ("gold", "other")]
    lines += [{**line(30, "gold", 80, 100, 200), "runs_s": 150}]
    lines += [] if CONTROL else [line(30 + 10 * n, "other", 60, 9.9, 40) for n in range(25)]
    with Workspace() as work:
        files = "--topology", work.save("topology.json", topology), "--trace", work.save("trace.jsonl", lines)
        text = work.tollgate("replay", *files).stdout
    late = float(need(re.search(r"([\d.]+)% with a floor", text), f"the share that was late: {text}")[1])
    return late == 0, f"{late}% of the value had a floor, and was late"


main(case)
