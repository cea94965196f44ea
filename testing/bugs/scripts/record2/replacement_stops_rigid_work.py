"""RD5. A query moves away from lon. It can run at ams or at fra for nothing. fra is full of rigid work and ams has room, so it must go to ams.
CONTROL=1 submits the same query with no `replaces`."""

import itertools
import time

from kit import *

SITES, NODE, TRIES = ["ams", "fra", "lon"], "fra-agent-1", 3


def trial(cluster, n):
    batch, other, old, new = (f"{name}{n}@fra" for name in ("batch", "other", "old", "new"))
    cluster.admit(NODE, pinned(other, "ams", 40, lease_s=60))
    cluster.admit(NODE, pinned(old, "lon", 30, lease_s=60))
    cluster.admit(
        NODE, pinned(batch, "fra", 100, tenant="b", preemptible=True, can_slow=False, lease_s=60, max_wait_s=10)
    )
    follower = Follower(cluster, NODE, batch)
    follower.await_speed(1)
    time.sleep(1)
    query = {
        "id": new,
        "duration_s": 60,
        "inputs": [{"sites": ["ams", "fra"], "allowed_sites": ["ams", "fra"], "gb": 0, "cores": 30}],
    }
    placement = cluster.admit(NODE, query if CONTROL else {**query, "replaces": old})["placement"]
    cluster.post(NODE, old, "complete")
    time.sleep(3)
    follower.done.set()
    stop = follower.stop()
    need(not stop or stop["reason"] == "reclaimed", f"the machine is too slow: {stop}")
    print(n, placement["reserved"]["millicores"], placement["usd"], stop or "the job ran on", flush=True)
    for id in (batch, other, new):
        cluster.post(NODE, id, "cancel")
    time.sleep(1)
    return bool(stop)


def test(cluster):
    cluster.up(
        {
            "sites": [{"name": s, "region": "eu", "servers": 10, "cores_per_server": 10} for s in SITES],
            "links": [
                {"a": a, "b": b, "gbps": 10, "usd_per_gb": 0.02, "rtt_ms": 8}
                for a, b in itertools.combinations(SITES, 2)
            ],
        },
        "--replicas",
        3,
        "--wan",
        "off",
    )
    stops = sum(trial(cluster, n) for n in range(TRIES))
    return (
        stops,
        f"the rigid job was stopped in {stops} of {TRIES} tries, though 60 cores were free at the other site for the same bill",
    )


run(test)
