"""NEW5127. A lease that Python's `reserve` has given must outlast a call that keeps the interpreter's lock.

A program holds 270 leases under a limit of 256 open files, as on macOS. CONTROL=1 gives it a limit of 4,096.
"""

import json
import subprocess
import sys

from rig.api import estate, pinned
from rig.cluster import Local
from rig.verdict import CONTROL, Verdict, main, need

HOLDER = """
import contextlib, ctypes, json, resource, sys, tollgate
url, limit, query = sys.argv[1], int(sys.argv[2]), json.loads(sys.argv[3])
resource.setrlimit(resource.RLIMIT_NOFILE, (limit, limit))
client, libc, held = tollgate.Client([url]), ctypes.PyDLL(None), []
with contextlib.suppress(tollgate.LeaseLost), contextlib.ExitStack() as blocks:
    with contextlib.suppress(tollgate.NoStandIn):
        for number in range(270):
            held.append(blocks.enter_context(client.reserve({**query, "id": f"q{number}@b"})))
    before = sum(one.may_run for one in held)
    libc.sleep(25)  # It keeps the lock, as a large sort does.
    print(len(held), before, sum(one.may_run for one in held), flush=True)
"""


def case() -> Verdict:
    with Local() as c:
        c.up(estate({"a": 1000, "b": 1000}, [("a", "b", 10, 0.02)]))
        need(c.admit_any("a", pinned(1, "b")), "a first admission")
        query = json.dumps(pinned(1, "b", lease_s=20, max_wait_s=10))
        words = (sys.executable, "-c", HOLDER, c.url(), 4096 if CONTROL else 256, query)
        said = c.spawn("holder", *words, stdout=subprocess.PIPE).communicate(timeout=200)[0]
        given, before, after = map(int, need(said, f"the holder to report: {c.log('holder')[-500:]}").split())
        need(given == before, "every lease to be held before the call")
        return after == given, f"`reserve` gave {given} leases, and {given - after} were lost during the call."


main(case)
