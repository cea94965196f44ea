"""NEW5126. A write to a new path that loses its lease must change nothing, so that it can be run again.

Run it from the project's root, after `testing/spark/run` has fetched Spark. CONTROL=1 leaves out the write that is stopped.
"""

import os
import sys
from pathlib import Path

from lake import CONTROL, Lake, http, main, until

WRITE = 'spark.range(0, %d, 1, 1).selectExpr("id", "id p").write().mode("%s").partitionBy("p").parquet("%s"); return 1;'


def case():
    with Lake({"home": ("home", ["fra"])}, cores=4) as lake:
        (lake.root / "home").mkdir(parents=True)
        _, placed = lake.start({"spark.tollgate.leaseSeconds": 9}, plain=False)
        right, seen = True, []
        for mode in ("errorifexists", "ignore"):
            table = lake.root / "home" / mode
            if not CONTROL:
                write = placed.send(java=WRITE % (5000, mode, table))
                until("the first files", lambda: write.done() or any(files for _, _, files in os.walk(table)))
                last = [event for event in lake.events() if event["type"] == "admit"][-1]
                http("POST", f"{lake.url()}/v1/queries/{last['decision']['id']}/cancel")
                if "lost its lease" not in write.result(100).get("error", ""):
                    raise RuntimeError(f"The write did not lose its lease: {write.result()}")
            reply = placed.java(WRITE % (3, mode, table))
            rows = len(list(table.glob("p=*/*.parquet")))
            right &= rows == 3
            seen.append(f"In {mode} mode the next write gave {str(reply)[:90]}, and the table has {rows} of 3 rows.")
        return right, " ".join(seen)


main(case)
