"""NEW2290. While Tollgate has no majority, the router takes up to 30 s to refuse a statement, and not 10.

CONTROL=1 sends only two, while the router's topology and homes are fresh.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from rig.trino import Trino
from rig.verdict import CONTROL, Verdict, main, need, until


def case() -> Verdict:
    with Trino() as trino:

        def seconds_to_refuse(turn: int) -> int:
            time.sleep(4 * turn)
            began = time.monotonic()
            need(trino.run(f"SELECT {turn}") != "ok", "a refusal")
            return round(time.monotonic() - began)

        trino.open([{"name": "*", "sites": ["fra"], "gb": 0.01}])
        need(until(lambda: trino.run("SELECT 1") == "ok", 60), "a first statement to run")
        for replica in trino.named(role="replica")[1:]:
            trino.kill(replica)
        with ThreadPoolExecutor(18) as pool:
            times = list(pool.map(seconds_to_refuse, range(2 if CONTROL else 18)))
        return max(times) <= 15, f"the refusals took these seconds: {times}"


main(case)
