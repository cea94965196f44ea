"""W17. At 2,000 queries a second, the leader alone is slow for 60 s. Its followers are well, so the cell should go on.

disk: each of its syncs takes 1 s. cpu: it runs for 3 ms in 100. The bug shows if, in the last 20 s, under nine tenths
of the queries are decided within 2 s. It needs gcc. CONTROL=1 slows a follower.
"""

import signal
import threading
import time
from collections import Counter

from rig import disks
from rig.api import mesh, pinned
from rig.cluster import Local
from rig.verdict import CONTROL, Verdict, main, need

RATE, BATCH = 2000, 50


class Load:
    """Offers queries at a steady rate, whatever the answers. Each is tried again for 5 s."""

    def __init__(self, cluster: Local) -> None:
        self.cluster, self.began, self.closing = cluster, time.monotonic(), threading.Event()
        self.in_time: Counter[int] = Counter()
        cluster.callback(self.closing.set)
        threading.Thread(target=self.offer, daemon=True).start()

    def now_s(self) -> float:
        return time.monotonic() - self.began

    def offer(self) -> None:
        batch = 0
        while not self.closing.wait(max(0, batch * BATCH / RATE - self.now_s())):
            threading.Thread(target=self.send, args=(batch,), daemon=True).start()
            batch += 1

    def send(self, batch: int) -> None:
        due_s = batch * BATCH / RATE
        ops = [{"op": "submit", "query": pinned(0.001, id=f"q{batch}-{n}", lease_s=5)} for n in range(BATCH)]
        while ops and self.now_s() < due_s + 5:
            status, reply = self.cluster.call("POST", "/v1/batch", {"ops": ops}, timeout_s=15)
            if status == 200:
                ops = [op for op, result in zip(ops, reply["results"], strict=True) if result["status"] != 200]
            if self.now_s() < due_s + 2:
                self.in_time[batch] = BATCH - len(ops)
            time.sleep(1 if ops else 0)

    def share_in_time(self, from_s: int, to_s: int) -> float:
        batches = range(from_s * RATE // BATCH, to_s * RATE // BATCH)
        return sum(self.in_time[batch] for batch in batches) / (len(batches) * BATCH)


def case(how: str) -> Verdict:
    with Local() as cluster:
        disks.prepare(cluster)
        cluster.up(mesh(dict.fromkeys("abc", "r"), 1000))
        load = Load(cluster)
        time.sleep(30)
        need(load.share_in_time(18, 28) > 0.9, "a machine that keeps up with the load")
        leader = cluster.leader()
        slow = next(name for name in cluster.named(role="replica") if (name == leader) != CONTROL)
        if how == "disk":
            disks.delay_syncs(cluster, slow, 1)
        while load.now_s() < 92:
            if how == "cpu":
                cluster.send(signal.SIGSTOP, slow)
                time.sleep(0.097)
                cluster.send(signal.SIGCONT, slow)
            time.sleep(0.003)
        share = load.share_in_time(70, 90)
        return (
            share >= 0.9,
            f"{share:.0%} were decided in time, and the slow replica's /health is {cluster.health(slow)[0]}",
        )


main(case)
