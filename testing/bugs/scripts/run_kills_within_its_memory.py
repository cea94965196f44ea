"""NEW5121. `run` must not kill a command that stays within its memory.

The command loads 0.6 GB, and forks 16 workers that share those pages and end one after another. It reserves 0.9 GB.
CONTROL=1 lets the workers end only with the command.
"""

import sys

from rig.api import estate, pinned
from rig.cluster import Local
from rig.verdict import CONTROL, Verdict, main, need
from rig.workspace import TOLLGATE

JOB = """
import multiprocessing, sys, time
data = bytearray(b"x") * 600_000_000
fork = multiprocessing.get_context("fork")
end = time.monotonic() + 45
while time.monotonic() < end:
    workers = [fork.Process(target=time.sleep, args=(float(sys.argv[1]),)) for _ in range(16)]
    for worker in workers:
        worker.start()
    for worker in workers:
        worker.join()
"""


def case() -> Verdict:
    with Local() as c:
        topology = estate({"a": 100})
        topology["sites"][0]["resources"] = {"memory_gb": 64}
        c.up(topology)
        query = pinned(16, id="job@a", max_wait_s=30)
        query["inputs"][0]["resources"] = {"memory_gb": 0.9}
        command = (sys.executable, "-c", JOB, 45 if CONTROL else 0.8)
        status = c.spawn("run", TOLLGATE, "run", "--url", c.url(), c.save("q.json", query), "--", *command).wait(150)
        need(status == 0 or "GB of memory" in c.log("run"), f"the command to run: {c.log('run')}")
        return status == 0, f"run exited with {status}: {c.log('run')}"


main(case)
