"""NEW2103. A topology with the most guarantees that are allowed must not stop renewals for as long as a lease.

CONTROL=1 gives each of the 1,000 tenants one guarantee.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from rig.api import mesh, pinned
from rig.cluster import Local
from rig.verdict import CONTROL, Verdict, main, need

LEASE_S = 10
LIMITS = {"max_cores": 100, "max_gbps": 10, "max_daily_usd": 10, "max_monthly_usd": 100}


def case() -> Verdict:
    topology, more = mesh({"a": "r", "b": "r"}), [f"s{n}" for n in range(20)]
    guarantees = dict.fromkeys(more[:1] if CONTROL else more, 1)
    with ThreadPoolExecutor(1) as pool, Local() as cluster:
        cluster.environment["TOLLGATE_NODE_OPTIONS"] = "-Xmx1500m"
        cluster.up(topology)
        key = need(cluster.admit_any("a", pinned(5, lease_s=LEASE_S)), "an admission")
        topology["sites"] += [{"name": site, "region": "r", "servers": 300, "cores_per_server": 32} for site in more]
        topology["tenants"] = [{"name": f"t{n}", **LIMITS, "guaranteed_cores": guarantees} for n in range(1000)]
        applied = pool.submit(cluster.sure, "PUT", "/v1/topology?base_version=1", topology, seconds=30)
        calm_renewals = 0
        while calm_renewals < 30:
            began = time.monotonic()
            cluster.sure("POST", f"/v1/queries/{key}/renew", seconds=2 * LEASE_S)
            if (took_s := time.monotonic() - began) > LEASE_S:
                return False, f"the renewal of a lease of {LEASE_S} s took at least {took_s:.0f} s"
            calm_renewals += applied.done()
            time.sleep(0.3)
        status = applied.result()[0]
        return status == 200, f"the change got {status}, and each renewal was answered in time"


main(case)
