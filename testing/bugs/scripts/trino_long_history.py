"""HO6. After many long statements, the router takes a healthy cluster for unreachable, and refuses all that needs it.

Statements of 900,000 characters, as a loader's INSERT batches can be, run until iad's list of ended queries takes 10 s.
One client then posts a statement and goes away. CONTROL=1 sends 300 short statements instead.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from rig.api import http
from rig.trino import Trino
from rig.verdict import CONTROL, Verdict, main, need, until

SQL = "SELECT count(*) FROM tpch.sf1.region"


def padded(n: int) -> str:
    return f"SELECT {n} FROM tpch.sf1.region LIMIT 0 -- {os.urandom(45 if CONTROL else 450_000).hex()}"


def listing_s(trino: Trino) -> float:
    began, headers = time.monotonic(), {"X-Trino-User": "tollgate", "Accept-Encoding": "gzip"}
    need(http("GET", f"{trino.address('iad')}/v1/query", headers=headers)[0] == 200, "iad to list its queries")
    return time.monotonic() - began


def case() -> Verdict:
    with Trino() as trino, ThreadPoolExecutor(3) as pool:
        trino.open([{"name": "tpch.sf1.*", "sites": ["iad"], "gb": 0.01, "allowed_sites": ["iad"]}])
        need(until(lambda: trino.run(SQL) == "ok", 60), "a first statement to run")
        for _ in range(10 if CONTROL else 14):
            list(pool.map(trino.run, map(padded, range(30))))
            if (took_s := listing_s(trino)) > 10:
                break
        need(CONTROL or took_s > 6, f"a slower list than one of {took_s:.1f} s")
        trino.begin("SELECT 2 FROM tpch.sf1.region")
        for _ in range(3):
            time.sleep(15)
            answer = trino.run(SQL)
        return answer == "ok", f"iad lists its queries in {listing_s(trino):.0f} s, and a statement gets: {answer}"


main(case)
