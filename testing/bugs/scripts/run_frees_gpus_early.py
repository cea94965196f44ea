"""NEW5120. `run` must keep a preempted command's GPUs and memory reserved until the command has gone.

A rigid preemptible command holds all 8 GPUs, and saves a checkpoint on SIGTERM. A second job waits for them.
An urgent query takes the cores.
CONTROL=1 ends the command by another caller's cancel instead, which gives the same grace.
"""

import sys
import threading
import time

from rig.api import estate, outcome, pinned
from rig.cluster import Local
from rig.verdict import CONTROL, Verdict, main, need, until
from rig.workspace import TOLLGATE

JOB = """
import signal, sys, time
signal.signal(signal.SIGTERM, lambda *_: None)  # Its checkpoint takes longer than the grace.
with open(sys.argv[1], "w", buffering=1) as beats:
    while True:
        print(time.monotonic(), file=beats)
        time.sleep(0.01)
"""


def with_gpus(cores: int, **more: object) -> dict:
    query = pinned(cores, **more)
    query["inputs"][0]["resources"] = {"gpus": 8}
    return query


def case() -> Verdict:
    with Local() as c:
        topology = estate({"a": 100}, whole_resources=["gpus"])
        topology["sites"][0]["resources"] = {"gpus": 8}
        c.up(topology)
        c.post(need(c.admit_any("a", pinned(1)), "a first admission"), "complete")
        query = with_gpus(60, id="train@a", preemptible=True, can_slow=False, max_wait_s=20, lease_s=15)
        beats = c.folder / "beats"
        words = ("run", "--url", c.url(), c.save("q.json", query), "--", sys.executable, "-c", JOB, beats)
        run = c.spawn("run", TOLLGATE, *words)
        need(until(beats.read_text, 60), "the command to start")
        admitted = []

        def wait_for_gpus() -> None:
            record = c.submit("next@a", with_gpus(1, max_wait_s=40))
            admitted.extend([time.monotonic(), outcome(record)])

        waiter = threading.Thread(target=wait_for_gpus)
        waiter.start()
        time.sleep(2)
        need(not admitted and run.poll() is None, f"the second job to wait: {admitted} {c.log('run')}")
        if CONTROL:
            c.post("train@a", "cancel")
        else:
            c.admit("urgent@a", pinned(80))
        status = run.wait(40)
        waiter.join()
        need(admitted[1] == "admit", f"the second job to be admitted: {admitted}")
        shared_s = float(beats.read_text().split()[-1]) - admitted[0]
        seen = f"the command's last sign of life was {shared_s:+.2f} s from the next admission on its 8 GPUs."
        return shared_s <= 0, f"{seen} run exited with {status}: {c.log('run')}"


main(case)
