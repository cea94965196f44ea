"""NEW5122. A command that is paused for want of spare must not compute on others' cores once `run` is interrupted.

A preemptible command is paused, since another query has reserved the whole site. `run` then gets SIGTERM. The command
finishes its step before it ends, as one that shuts down gracefully does. CONTROL=1 sends no signal.
"""

import sys
import time

from rig.api import estate, pinned
from rig.cluster import Local
from rig.verdict import CONTROL, Verdict, main, need, until
from rig.workspace import TOLLGATE

JOB = """
import signal, sys, time
signal.signal(signal.SIGTERM, lambda *_: None)
with open(sys.argv[1], "wb", buffering=0) as ticks:
    while True:
        ticks.write(b".")
        time.sleep(0.01)
"""
TICK_S = 0.01
SPARE_TAKEN_BACK_S = 3


def case() -> Verdict:
    with Local() as c:
        c.up(estate({"a": 100}))
        c.post(need(c.admit_any("a", pinned(1)), "a first admission"), "complete")
        query = pinned(100, id="batch@a", preemptible=True, max_wait_s=20)
        ticks = c.folder / "ticks"
        words = ("run", "--url", c.url(), c.save("q.json", query), "--", sys.executable, "-c", JOB, ticks)
        run = c.spawn("run", TOLLGATE, *words)
        need(until(lambda: ticks.stat().st_size > 50, 60), "the command to start")
        c.admit("urgent@a", pinned(100, lease_s=60))
        time.sleep(SPARE_TAKEN_BACK_S + 1)
        before = ticks.stat().st_size
        time.sleep(1)
        need(ticks.stat().st_size == before, "the command to be paused")
        if not CONTROL:
            run.terminate()
        time.sleep(7)
        ran_s = (ticks.stat().st_size - before) * TICK_S
        run.terminate()
        run.wait(30)
        return ran_s < 1.5, f"with a speed of 0, the command ran for {ran_s:.1f} s on the urgent query's cores."


main(case)
