"""HO10. On SIGTERM, Python cancels its leases one at a time for 5 s, and strands the rest, though the cluster answers.

32 threads hold a lease each. The cell spans three continents, so a call takes about 0.4 s. CONTROL=1 has 4 threads.
"""

import json
import sys
import time

from rig.api import mesh, query
from rig.cluster import ONE_CELL, Local
from rig.verdict import CONTROL, Verdict, main, need, until

HOLDER = """
import json, sys, threading, time, tollgate
client, count = tollgate.Client(sys.argv[1]), int(sys.argv[2])
ready = threading.Barrier(count + 1)
def job(n):
    with client.reserve({"id": f"job{n}", **json.loads(sys.argv[3])}):
        ready.wait()
        time.sleep(300)
for n in range(count):
    threading.Thread(target=job, args=(n,), daemon=True).start()
ready.wait(90)
print("held", flush=True)
time.sleep(300)
"""
JOB = json.dumps(query(1, "syd", duration_s=600, max_wait_s=60, lease_s=600))
THREADS = 4 if CONTROL else 32


def case() -> Verdict:
    topology = mesh({"fra": "r", "iad": "r", "syd": "r"}, 1000)
    for link, rtt_ms in zip(topology["links"], (90, 280, 260), strict=True):
        link["rtt_ms"] = rtt_ms
    with Local() as cluster:
        cluster.up(topology, *ONE_CELL)
        holder = cluster.spawn("holder", sys.executable, "-Bc", HOLDER, cluster.url("syd-agent-1"), THREADS, JOB)
        need(until(lambda: cluster.log("holder").startswith("held"), 100), "all to be admitted")
        holder.terminate()
        holder.wait(60)
        time.sleep(5)
        left = cluster.get("/v1/queries?state=running")["queries"]
        return not left, f"{len(left)} of the ended process's {THREADS} leases are still held"


main(case)
