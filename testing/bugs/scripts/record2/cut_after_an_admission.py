"""RD4. A site is cut off just after a query was admitted there. 3 s later no other holder may be allowed its cores.
No leader is lost. The cut is the request that `tollgate wan cut` sends, since that command starts too slowly.
CONTROL=1 makes the cut a second later."""

import itertools
import threading
import time

from kit import *

SITES, TRIES = ["ams", "fra", "lon"], 15 if CONTROL else 60


def trial(cluster, cell, n):
    leader = cluster.leader(cell)
    need(leader, "no leader")
    site = next(s for s in reversed(SITES) if s != cluster.nodes[leader]["site"])
    node, batch, small, urgent = site + "-agent-1", f"batch{n}@{site}", f"small{n}@{site}", f"urgent{n}@{site}"
    cluster.admit(node, pinned(batch, site, 99, preemptible=True, lease_s=60, max_wait_s=10))
    follower = Follower(cluster, node, batch)
    follower.await_speed(1)

    before = threading.Thread(target=cluster.submit, args=(leader, pinned(small, site, 1, lease_s=60)))
    before.start()  # any other query at that site, some milliseconds earlier
    time.sleep(0.004 + 0.005 * (n % 4))
    record = cluster.submit(leader, pinned(urgent, site, 99, lease_s=60))
    admitted = now()
    time.sleep(CONTROL)
    need(cluster.call("wan", "PUT", "/cuts/begin", {"islands": [[site]], "links": []})[0] == 200, "no cut")

    def over(since):
        return [
            sent - admitted
            for sent, status, answer in list(follower.calls)
            if status == 200 and sent > admitted + since and answer["speed"] > 0.05
        ]

    time.sleep(1.5)
    if record["may_run"] and over(0.7):
        time.sleep(20)
    late = over(3.5) if record["may_run"] and cluster.leader(cell) == leader else []
    print(n, "admitted" if record["may_run"] else record["reason"], follower.answers()[-1], flush=True)
    follower.done.set()
    cluster.call("wan", "DELETE", "/cuts")
    before.join()
    for id in (batch, small, urgent):
        cluster.post(node, id, "complete")
    time.sleep(0.3)
    return late


def test(cluster):
    cluster.up(
        {
            "sites": [{"name": s, "region": "eu", "servers": 10, "cores_per_server": 10} for s in SITES],
            "links": [
                {"a": a, "b": b, "gbps": 10, "usd_per_gb": 0.02, "rtt_ms": 4}
                for a, b in itertools.combinations(SITES, 2)
            ],
        },
        "--replicas",
        3,
    )
    cell = cluster.nodes[cluster.a_replica]["cell"]
    for n in range(60):  # warm up
        cluster.admit(SITES[n % 3] + "-agent-1", pinned(f"warm{n}@fra", SITES[n % 3], 1, lease_s=1))
    time.sleep(2)
    for n in range(TRIES):
        late = trial(cluster, cell, n)
        if late:
            return True, (
                f"in try {n + 1}, batch work was still allowed 99 of 100 cores "
                f"{max(late):.0f} s after 99 were reserved for another query"
            )
    return False, f"spare was taken back in time in all {TRIES} tries"


run(test)
