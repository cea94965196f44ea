"""W17, during an upgrade. Replicas of 0.5.0 report no timings, and a slow leader of either release must still make way.

First this build leads two replicas of 0.5.0, and then one of 0.5.0 leads two of this build. Each leader's syncs take 1 s.
Every decision must then read the same, and no ledger may have parted. It needs gcc.
"""

import shutil
import signal

from rig import disks
from rig.api import Json, mesh, pinned
from rig.cluster import Local
from rig.verdict import Verdict, main, need, until
from rig.workspace import release


def case() -> Verdict:
    old = release("0.5.0")
    decided: dict[str, Json] = {}

    def decide() -> None:
        key = f"q{len(decided)}"
        decided[key] = cluster.submit(key, pinned(0.001, lease_s=3600))

    def upgrade(replica: str, empty: bool = False) -> None:
        cluster.kill(replica, number=signal.SIGTERM)
        if empty:
            shutil.rmtree(cluster.data(replica))
        cluster.start(replica)
        need(cluster.ready(), f"{replica} to rejoin")

    def makes_way(slow: str) -> bool:
        def has_moved() -> bool:
            decide()
            return cluster.leader() != slow

        need(cluster.leader() == slow, f"{slow} to lead")
        disks.delay_syncs(cluster, slow, 1)
        moved = bool(until(has_moved, 60))
        disks.delay_syncs(cluster, slow, 0)
        return moved

    with Local() as cluster:
        disks.prepare(cluster)
        cluster.up(mesh(dict.fromkeys("abc", "r"), 1000), launcher=old)
        preferred, *others = cluster.named(role="replica")
        decide()
        upgrade(preferred)
        need(until(lambda: cluster.leader() == preferred, 90), "the lead to be handed back to this build")
        if not makes_way(preferred):
            return False, "a slow leader of this build kept the lead beside 0.5.0"

        last_old = cluster.leader()
        upgrade(next(name for name in others if name != last_old), empty=True)
        if not makes_way(last_old):
            return False, "a slow leader of 0.5.0 kept the lead beside this build"

        changed = [key for key, was in decided.items() if cluster.get(f"/v1/queries/{key}")["placement"] != was["placement"]]
        parted = [name for name in (preferred, *others) if (cluster.data(name) / "parted").exists()]
        return (
            cluster.ready() and not changed and not parted,
            f"both leaders made way, {len(changed)} of {len(decided)} decisions changed, and {len(parted)} ledgers parted",
        )


main(case)
