"""NEW5124. An append must outlast the death of one executor, which Spark replaces within seconds.

Run it from the project's root, after `testing/spark/run` has fetched Spark. CONTROL=1 kills nothing.
With the argument `plain`, the same cluster and the same kill are tried without Tollgate's extension.
"""

import os
import signal
import sys
from pathlib import Path

from lake import CONTROL, Lake, main, until

ROWS = 300


def case():
    with Lake({"home": ("home", ["fra"])}, cores=4) as lake:
        table = lake.root / "home/t"
        table.parent.mkdir(parents=True)
        _, driver = lake.start({"spark.sql.extensions": ""} if sys.argv[1:] == ["plain"] else {}, plain=False)
        if sys.argv[1:] == ["plain"]:
            lake.kill(lake.workers["sin"])  # So that the task runs at fra.
            until("one executor", lambda: driver.send().result(60)["rows"] == ["1"])
        append = driver.send(
            java=f'spark.range(0, {ROWS}, 1, 1).selectExpr("id", "id p").write().mode("append").partitionBy("p").parquet("{table}"); return 1;'
        )
        until(
            "the first files",
            lambda: append.done() or sum(len(files) for _, _, files in os.walk(table)) > 20,
            pause=0.02,
        )
        if append.done():
            raise RuntimeError(f"The append ended too soon: {append.result()}")
        if not CONTROL:
            threads = Path(f"/proc/{lake.workers['fra'].pid}/task")
            (executor,) = " ".join(file.read_text() for file in threads.glob("*/children")).split()
            os.kill(int(executor), signal.SIGKILL)
        reply = append.result(200)
        rows = len(list(table.glob("p=*/*.parquet")))
        return (
            "error" not in reply and rows == ROWS,
            f"The append gave {str(reply)[:300]}, and wrote {rows} of {ROWS} rows.",
        )


main(case)
