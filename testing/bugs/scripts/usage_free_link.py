"""FI8. On a link that costs nothing, `usage` counts a resized query's data once for each resize.

CONTROL=1 has the link cost $0.01 a GB.
"""

import json

from rig.api import estate
from rig.cluster import Local
from rig.verdict import CONTROL, Verdict, main


def case() -> Verdict:
    with Local() as cluster:
        cluster.up(estate({"a": 100, "b": 100, "c": 1}, [("a", "b", 10, 0.01 if CONTROL else 0), ("b", "c", 10, 0)]))
        for n, cores in enumerate((80, 60, 40)):
            orders = {"name": "orders", "sites": ["a"], "gb": 100, "cores": cores}
            body = {"duration_s": 3600, "lease_s": 600, "compute_sites": ["b"], "inputs": [orders]}
            cluster.admit(f"q{n}", {**body, "replaces": f"q{n - 1}"} if n else body)
        usage = cluster.tollgate("usage", "--dir", cluster.dir, "--by", "link", "--json")
        gb = json.loads(usage.stdout)["rows"][0]["gb"]
        return gb < 105, f"one transfer of 100 GB, resized twice, counts as {gb:.1f} GB"


main(case)
