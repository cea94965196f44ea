"""W17, during an upgrade. Replicas of 0.5.0 report no timings, and a slow leader of either release must still make way.

new: this build leads two replicas of 0.5.0. old: 0.5.0 leads two of this build, one of which starts empty.
Each of the leader's syncs takes 1 s. Every decision must read the same afterwards, and no ledger may part.
It needs gcc.
"""

import shutil
import signal

from rig import disks
from rig.api import Json, mesh, pinned
from rig.cluster import Local
from rig.verdict import Verdict, main, need, until
from rig.workspace import release


def case(leader: str) -> Verdict:
    old = release("0.5.0")
    decided: dict[str, Json] = {}

    def leader_after_a_decision() -> str:
        key = f"q{len(decided)}"
        decided[key] = cluster.submit(key, pinned(0.001, lease_s=3600))
        return cluster.leader()

    with Local() as cluster:
        disks.prepare(cluster)
        cluster.up(mesh(dict.fromkeys("abc", "r"), 1000), launcher=old)
        replicas = cluster.named(role="replica")
        preferred = replicas[0]
        for replica in replicas[:1] if leader == "new" else replicas[1:]:
            leader_after_a_decision()
            cluster.kill(replica, number=signal.SIGTERM)
            if replica == replicas[2]:
                shutil.rmtree(cluster.data(replica))
            cluster.start(replica)
            need(cluster.ready(), f"{replica} to rejoin")
        need(until(lambda: leader_after_a_decision() == preferred, 90), f"{preferred} to lead")

        disks.delay_syncs(cluster, preferred, 1)
        moved = bool(until(lambda: leader_after_a_decision() != preferred, 60))
        disks.delay_syncs(cluster, preferred, 0)

        changed = sum(cluster.get(f"/v1/queries/{key}")["placement"] != decided[key]["placement"] for key in decided)
        parted = sum((cluster.data(replica) / "parted").exists() for replica in replicas)
        return (
            moved and cluster.ready() and not changed and not parted,
            f"the lead {'moved' if moved else 'stayed'}, {changed} decisions changed, and {parted} ledgers parted",
        )


main(case)
