"""RD6. A site is retired (or, with the argument `draining`, drained) while a query's probe is on its way there.
Once the change is in the cell's history and has been acknowledged, nothing new may be placed on the site.
CONTROL=1 sends a query that reserves, in place of a preemptible one."""

import itertools
import sys
import threading
import time

from kit import *

STATE = sys.argv[1] if sys.argv[1:] else "retired"
NEAR, NODE, TRIES = ["ams", "fra", "lon"], "ams-agent-1", 4


def put(cluster, view, state):
    topology = view["topology"]
    next(site for site in topology["sites"] if site["name"] == "syd")["state"] = state
    status, answer = cluster.call(NODE, "PUT", f"/v1/topology?base_version={view['version']}", topology)
    need(status == 200, f"the change got {status}: {answer}")
    return answer["version"]


def trial(cluster, cell, n):
    id, view, got = f"late{n}@ams", cluster.insist(NODE, "GET", "/v1/topology")[1], {}
    query = pinned(id, "syd", 50, **({} if CONTROL else {"preemptible": True}))
    sender = threading.Thread(target=lambda: got.update(record=cluster.submit(NODE, query), at=now()))
    sender.start()
    time.sleep(0.05)
    version = put(cluster, view, STATE)
    acknowledged = now()
    sender.join()
    events = cluster.insist(NODE, "GET", f"/v1/events?cell={cell}&after=0&limit=10000")[1]["events"]
    changed = next(e["seq"] for e in events if e["type"] == "topology" and e["charter"]["version"] == version)
    decided = next(e["seq"] for e in events if e.get("id") == id)
    record, speed = got["record"], None
    if record["may_run"]:
        follower = Follower(cluster, NODE, id)
        time.sleep(4)
        follower.done.set()
        speed = follower.answers()[-1:]
    print(
        n,
        record.get("reason", "admitted"),
        f"{got['at'] - acknowledged:.2f} s after the change was acknowledged;",
        f"events {changed} and {decided};",
        speed,
        flush=True,
    )
    cluster.post(NODE, id, "cancel")
    put(cluster, cluster.insist(NODE, "GET", "/v1/topology")[1], "active")
    time.sleep(3)
    return record["may_run"] and decided > changed and got["at"] > acknowledged


def test(cluster):
    links = [(a, b, 4) for a, b in itertools.combinations(NEAR, 2)] + [("ams", "syd", 300)]
    cluster.up(
        {
            "sites": [{"name": s, "region": "eu", "servers": 10, "cores_per_server": 10} for s in [*NEAR, "syd"]],
            "links": [{"a": a, "b": b, "gbps": 10, "usd_per_gb": 0.02, "rtt_ms": ms} for a, b, ms in links],
        },
        "--replicas",
        3,
    )
    cell = cluster.nodes[cluster.a_replica]["cell"]
    cluster.admit(NODE, pinned("warm@ams", "syd", 1, lease_s=1, preemptible=True))
    for _ in range(3):
        put(cluster, cluster.insist(NODE, "GET", "/v1/topology")[1], "draining")
        put(cluster, cluster.insist(NODE, "GET", "/v1/topology")[1], "active")
    time.sleep(3)
    late = sum(trial(cluster, cell, n) for n in range(TRIES))
    return late, f"{late} of {TRIES} queries were admitted at a site after it had become {STATE}"


run(test)
