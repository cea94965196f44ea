"""KN35. After `chmod -R go-rwx` on two stopped replicas of three, the intact cell waits for --accept-data-loss.

CONTROL=1 only restarts them.
"""

import signal
import subprocess

from rig.api import mesh, pinned
from rig.cluster import Local
from rig.verdict import CONTROL, Verdict, main, need


def case() -> Verdict:
    with Local() as cluster:
        cluster.up(mesh({"a": "r"}))
        key = need(cluster.admit_any("a", pinned(1, lease_s=600)), "an admission")
        two = cluster.named(role="replica")[1:]
        cluster.kill(*two, number=signal.SIGTERM)
        if not CONTROL:
            subprocess.run(["chmod", "-R", "go-rwx", *map(cluster.data, two)], check=True)
        cluster.start(*two)
        status = cluster.sure("GET", f"/v1/queries/{key}?timeout_s=3", seconds=70)[0]
        return status == 200, f"the admitted query gets {status}, and a replica says {cluster.health(two[0])}"


main(case)
