"""LE5. The `actual` figures in a replaced query's `complete` get 200, and are dropped. CONTROL=1 replaces nothing."""

import time

from rig.api import estate, query
from rig.cluster import Local
from rig.verdict import CONTROL, Verdict, main


def case() -> Verdict:
    with Local() as cluster:
        cluster.up(estate({"a": 100}))
        cluster.admit("old", query(50))
        cluster.admit("new", query(10) if CONTROL else query(10, replaces="old"))
        cluster.post("old", "complete", {"actual": {"gb": 900, "core_s": 36000}})
        cluster.post("new", "complete", {"actual": {"gb": 100, "core_s": 3600}})
        time.sleep(3)
        gb = cluster.get("/v1/usage?cell=all")["rows"][0].get("reported_gb")
        return gb == 1000, f"1000 GB were reported, and usage has {gb}"


main(case)
