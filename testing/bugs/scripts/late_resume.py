"""RC4. A copy of an old `resume`, held up in a paused node, takes the lease from a later holder.

B resumes a job: its first try lies in the paused node, and its retry at the next one succeeds. C then takes the job
over, and B stops. The node wakes. C should keep its lease. CONTROL=1 pauses no node.
"""

import signal
import subprocess
import sys
import time

from rig.api import estate, query
from rig.cluster import Local
from rig.verdict import CONTROL, Verdict, main, need, until

HOLDER = """
import sys, time, tollgate
with tollgate.Client(sys.argv[1:]).resume("job") as reservation:
    print("running", flush=True)
    while True:
        time.sleep(0.05)
        reservation.check()
"""


def hold(cluster: Local, name: str, *nodes: str) -> subprocess.Popen[str]:
    holder = cluster.spawn(name, sys.executable, "-Bc", HOLDER, *map(cluster.url, nodes))
    need(until(lambda: cluster.log(name).startswith("running"), 30), f"{name} to run: {cluster.log(name)}")
    return holder


def case() -> Verdict:
    with Local() as cluster:
        cluster.up(estate({"a": 100}))
        leader = cluster.leader()
        paused = next(name for name in cluster.named(role="replica") if name != leader)
        cluster.admit("job", query(10, lease_s=9))
        if not CONTROL:
            cluster.send(signal.SIGSTOP, paused)
        b, c = hold(cluster, "B", paused, leader), hold(cluster, "C", leader)
        b.wait(30)
        need(c.poll() is None, "C to run until the node wakes")
        cluster.send(signal.SIGCONT, paused)
        time.sleep(6)
        return c.poll() is None, f"C says: {cluster.log('C').splitlines()[-1]}"


main(case)
