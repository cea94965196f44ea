"""NEW2221. A long lease grows in the half second before its site's lost owner is missed, and keeps under 90 s.

CONTROL=1 asks 2 s after the loss, when it is refused and the old lease goes on.
"""

import signal
import time

from rig.api import mesh, outcome, pinned
from rig.cluster import NO_WAN, Local
from rig.verdict import CONTROL, Verdict, main, need


def case() -> Verdict:
    with Local() as cluster:
        layout = ("--replicas", 3, "--replica-sites=na=a,a,a", "--replica-sites=eu=b,b,b")
        cluster.up(mesh({"a": "na", "b": "eu"}), *layout, *NO_WAN)
        old = need(cluster.admit_any("a", pinned(10, "b", lease_s=600), "a-agent-1"), "an admission")
        time.sleep(2)
        cluster.send(signal.SIGKILL, *cluster.named(role="replica", cell="eu"))
        time.sleep(2 if CONTROL else 0)
        new = cluster.submit("larger@a", pinned(12, "b", lease_s=600, replaces=old), "a-agent-1")
        if outcome(new) != "admit":
            return True, f"the growth got {outcome(new)}"
        left_s = new["lease"]["remaining_s"]
        return left_s > 500, f"the growth has {left_s:.0f} s of its 600"


main(case)
