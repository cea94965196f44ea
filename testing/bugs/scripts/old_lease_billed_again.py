"""RB6. A query that 0.2.0 admitted shrinks after the upgrade. It is billed again for its data, and so refused.

CONTROL=1 starts from 0.3.0.
"""

import signal

from rig.api import Json, mesh, outcome, query
from rig.cluster import NO_WAN, Local
from rig.verdict import CONTROL, Verdict, main, need, until
from rig.workspace import release


def billed(usd: int, cores: int) -> Json:
    return query(
        cores, "ams", usd / 0.02, tenant="fin", duration_s=3600, lease_s=3600, value=1e6, compute_sites=["fra"]
    )


def case() -> Verdict:
    topology = mesh({"fra": "eu", "ams": "eu"}, tenants=[{"name": "fin", "max_monthly_usd": 10}])
    with Local() as cluster:
        cluster.up(topology, *NO_WAN, launcher=release("0.3.0" if CONTROL else "0.2.0"))
        key = need(cluster.admit_any("fra", billed(8, 40)), "an admission with a bill of $8")
        cluster.kill(*cluster.nodes, number=signal.SIGTERM)
        cluster.start(*cluster.nodes)
        need(
            cluster.ready() and until(lambda: cluster.get("/v1/topology").get("feature_level", 0) >= 3, 60),
            "the upgrade",
        )
        got = outcome(cluster.submit("smaller@fra", {**billed(4, 20), "replaces": key}))
        need(got in ("admit", "over_budget"), f"a decision on the budget, and not {got}")
        return got == "admit", f"half the cores and half the data get {got}"


main(case)
