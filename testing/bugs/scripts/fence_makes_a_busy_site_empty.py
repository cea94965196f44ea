"""After a fence, a drained site is called empty while the lost cell's work runs there on spare (NEW5222).

With CONTROL=1 the lost cell is not fenced.
"""

import threading
import time

from rig.api import mesh, pinned
from rig.cluster import NO_WAN, Local
from rig.verdict import CONTROL, Verdict, main, need, until


def case() -> Verdict:
    topology = mesh({"b": "us", "c": "us", "d": "us", "x": "eu", "y": "eu", "z": "eu"})
    for link in topology["links"]:
        link["rtt_ms"] = 2 if link["b"] in "cd" else 20
    with Local() as cluster:
        cluster.up(topology, "--replicas", 3, *NO_WAN)
        need(cluster.ready(), "the cluster to be ready")
        at, url = "d-agent-1", ("--url", cluster.url("b-agent-1"))
        sent = time.monotonic()
        record = cluster.submit(
            "q@x", pinned(80, "d", duration_s=3600, lease_s=600, preemptible=True, max_wait_s=20), at
        )
        need(record.get("may_run"), f"an admission: {record}")
        promised, speeds, done = sent + record["lease"]["remaining_s"], [], threading.Event()
        cluster.callback(done.set)

        def holder() -> None:
            while not done.wait(0.5):
                status, answer = cluster.call("POST", "/v1/queries/q@x/speed?timeout_s=1", at=at)
                speeds.append(answer["speed"] if status == 200 else f"HTTP {status}")

        def show() -> str:
            lines = cluster.tollgate("topology", "show", *url).stdout.splitlines()
            return next(line for line in lines if "draining" in line)

        threading.Thread(target=holder, daemon=True).start()
        need(until(lambda: speeds[-1:] == [1], 20), f"a speed of 1: {speeds}")
        topology["sites"][2]["state"] = "draining"
        cluster.apply(topology)
        time.sleep(5)
        print(show())
        cluster.kill(*cluster.named(role="replica", cell="eu"))
        time.sleep(5)
        print(show(), speeds[-3:])
        if not CONTROL:
            fence = "fence", "eu", "--stopped-for-good", *url
            need(until(lambda: cluster.tollgate(*fence, check=False).returncode == 0, 60, 2), "the fence")
            cluster.tollgate("cell", "move", "--from", "eu", "--to", "us", "--leases-end-in", 600, *url)
        until(lambda: "not empty" not in show(), 20, 3)
        time.sleep(10)
        line = show()
        time.sleep(2)
        left = promised - time.monotonic()
        return "not empty" in line or "empty" not in line or speeds[-1] != 1, (
            f"`topology show` says '{line}'. The holder's last speeds are {speeds[-3:]} for 80 cores, "
            f"and its lease has {left:.0f} s left"
        )


main(case)
