"""SU5. After an `up --extend` whose topology is not applied yet, `cell add --dir` forgets the new site's agent.

So `down` leaves that agent running. CONTROL=1 applies the topology first.
"""

import signal

from rig.api import mesh
from rig.cluster import NO_WAN, Local
from rig.verdict import CONTROL, Verdict, main


def case() -> Verdict:
    with Local() as cluster:
        cluster.up(mesh(dict.fromkeys("ab", "r")), "--replicas", 3, *NO_WAN)
        grown = cluster.save("grown.json", mesh(dict.fromkeys("abc", "r")))
        cluster.tollgate("up", "--topology", grown, "--dir", cluster.dir, "--extend")
        cluster.read_nodes(cluster.dir)
        cluster.callback(cluster.send, signal.SIGKILL, "c-agent-1")
        if CONTROL:
            cluster.tollgate("topology", "apply", grown, "--dir", cluster.dir)
        added = cluster.tollgate("cell", "add", "second", "--sites", "b", "--dir", cluster.dir, check=False)
        cluster.tollgate("down", "--dir", cluster.dir)
        left = list(filter(cluster.alive, cluster.nodes))
        return not left, f"`cell add` exited with {added.returncode}, and `down` left {left} running"


main(case)
