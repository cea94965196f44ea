"""LE7. A query that fits now waits, to save money, for cores that are guaranteed to another tenant.

CONTROL=1 leaves the query the same 20 cores at that site, with no guarantee beside them.
"""

import threading
import time

from rig.api import estate, query
from rig.cluster import Local
from rig.verdict import CONTROL, Verdict, main


def case() -> Verdict:
    tenants = [] if CONTROL else [{"name": "g", "guaranteed_cores": {"a": 80}}]
    with Local() as cluster:
        cluster.up(estate({"a": 20 if CONTROL else 100, "b": 100}, [("a", "b", 100, 0.1)], tenants=tenants))
        cluster.admit("running", query(15 if CONTROL else 70, tenant="g", duration_s=20, compute_sites=["a"]))
        ending = threading.Timer(20, cluster.post, ("running", "complete"))
        cluster.callback(ending.cancel)
        ending.start()
        sent = time.monotonic()
        cluster.admit("q", query(50, gb=200, single_site=True, max_wait_s=60))
        took_s = time.monotonic() - sent
        return took_s < 10, f"it got {cluster.get('/v1/queries/q')['placement']['reserved']} after {took_s:.1f} s"


main(case)
