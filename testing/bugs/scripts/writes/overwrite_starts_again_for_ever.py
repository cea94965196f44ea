"""NEW5123. An overwrite that needs longer than its tenant's max_run_s must end, with its new rows or its old ones.

Run it from the project's root, after `testing/spark/run` has fetched Spark. CONTROL=1 sets no max_run_s.
"""

import os
import sys
from pathlib import Path

from lake import CONTROL, Lake, http, main, until

MAX_RUN_S, ROWS, MOST_STARTS = 5, 1500, 8


def case():
    with Lake({"home": ("home", ["fra"])}, cores=4) as lake:
        table = lake.root / "home/t"
        table.parent.mkdir(parents=True)
        _plain, placed = lake.start({"spark.tollgate.tenant": "etl"})
        write = 'spark.range(0, %d, 1, 1).selectExpr("id", "id p").write().mode("overwrite").partitionBy("p").parquet("%s"); return 1;'
        if "error" in (reply := placed.java(write % (5, table))):
            raise RuntimeError(reply["error"])
        if not CONTROL:
            now = http("GET", lake.url() + "/v1/topology")[1]
            limited = {**now["topology"], "tenants": [{"name": "etl", "max_run_s": MAX_RUN_S}]}
            status, answer = http("PUT", f"{lake.url()}/v1/topology?base_version={now['version']}", limited)
            if status != 200:
                raise RuntimeError(answer)
        before = len(lake.events())

        def admissions():
            return sum(event["type"] == "admit" for event in lake.events()[before:])

        overwrite = placed.send(java=write % (ROWS, table))
        until("an end, or many starts", lambda: overwrite.done() or admissions() > MOST_STARTS, 400, 1)
        rows = sum(name.startswith("p=") for name in os.listdir(table))
        ending = str(overwrite.result())[:300] if overwrite.done() else "has not ended"
        return overwrite.done() and rows in (
            5,
            ROWS,
        ), f"After {admissions()} admissions the overwrite {ending}. The table had 5 rows, and has {rows}."


main(case)
