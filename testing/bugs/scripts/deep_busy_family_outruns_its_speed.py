"""NEW5243. A command at half speed must run for about half of the time, also at the bottom of a busy family.

Run it on four cores. Six generations each compute on four threads, and the seventh notes when it is paused.
CONTROL=1 leaves the threads out.
"""

import sys

from rig.api import estate, pinned
from rig.cluster import Local
from rig.verdict import CONTROL, Verdict, main, need
from rig.workspace import TOLLGATE

JOB = """
import hashlib, os, sys, threading, time
def burn():
    data = bytes(1 << 22)
    while True:
        hashlib.sha256(data).digest()
for _ in range(6):
    if child := os.fork():
        for _ in range(int(sys.argv[2])):
            threading.Thread(target=burn, daemon=True).start()
        os.waitpid(child, 0)
        os._exit(0)
time.sleep(1.5)
start = last = time.monotonic()
paused = 0
while last - start < 5:
    time.sleep(0.002)
    gap = time.monotonic() - last
    paused += gap if gap > 0.03 else 0
    last += gap
with open(sys.argv[1], "w") as out:
    out.write(str(1 - paused / (last - start)))
"""


def case() -> Verdict:
    with Local() as c:
        c.up(estate({"a": 100}))
        c.admit("urgent@a", pinned(60, lease_s=600, max_wait_s=20))
        query = c.save("q.json", pinned(80, id="batch@a", preemptible=True, max_wait_s=20, duration_s=600))
        out = c.folder / "share"
        words = ("run", "--url", c.url(), query, "--", sys.executable, "-c", JOB, out, 0 if CONTROL else 4)
        need(c.spawn("run", TOLLGATE, *words).wait(60) == 0, "the command to end")
        share = float(out.read_text())
        return share < 0.58, f"at a speed of 0.5, the last generation ran for {share:.0%} of the time."


main(case)
