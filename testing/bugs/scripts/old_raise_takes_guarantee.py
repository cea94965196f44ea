"""KN17. A guarantee that 0.2.0 gave while a query filled the site takes another's cores after the upgrade.

CONTROL=1 starts from this release.
"""

import signal

from rig.api import Json, mesh, outcome, pinned
from rig.cell import Cell
from rig.verdict import CONTROL, Verdict, main, need, until
from rig.workspace import TOLLGATE, release


def guaranteeing(**cores: int) -> Json:
    return mesh({"s1": "r"}, tenants=[{"name": name, "guaranteed_cores": {"s1": n}} for name, n in cores.items()])


def case() -> Verdict:
    with Cell() as cell:
        cell.up(guaranteeing(first=30), launcher=TOLLGATE if CONTROL else release("0.2.0"))
        need(cell.admit_any("s1", pinned(70, "s1", lease_s=3600)), "the shared cores to be taken")
        cell.apply(guaranteeing(first=30, second=30))
        cell.fill(75)
        cell.kill(*cell.nodes, number=signal.SIGTERM)
        need(all(map(cell.checkpoints, cell.named(role="replica"))), "a checkpoint at each replica")
        cell.start(*cell.nodes)
        need(cell.ready() and until(lambda: cell.get("/v1/topology").get("feature_level", 0) >= 3, 60), "the upgrade")
        got = {name: outcome(cell.submit(name, pinned(30, "s1", tenant=name))) for name in ("second", "first")}
        need("admit" in got.values(), f"one of the two to be admitted: {got}")
        return got["first"] == "admit", f"the 30 cores that were always guaranteed to the first: {got}"


main(case)
