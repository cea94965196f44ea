#!/usr/bin/env python3
"""MA8. A program at fra changes a folder that is kept at sin alone, by Hadoop's FileSystem: from its driver, and from a task.

It needs `unshare --map-current-user --mount`. Right: the folder is unchanged, as after an INSERT OVERWRITE, which is refused.
CONTROL=1 mounts the folder read-only for Spark, which the manual asks only for a folder with several copies.
"""

import sys

sys.dont_write_bytecode = True
from lake import CONTROL, DidNotStart, Lake, main


class Mounts(Lake):
    def before_java(self, host):
        return (
            [
                "unshare",
                "--map-current-user",
                "--keep-caps",
                "--mount",
                "sh",
                "-ec",
                'mount --bind -o ro "$1" "$1"; shift; exec "$@"',
                "sh",
                str(self.root / "orders"),
            ]
            if CONTROL
            else []
        )


def case():
    with Mounts({"orders": ("orders", ["sin"])}, cores=4) as lake:
        orders = lake.root / "orders"
        orders.mkdir(parents=True)
        for part in range(3):
            (orders / f"part-{part}.csv").write_text("".join(f"{n}\n" for n in range(100)))
        try:
            _, placed = lake.start({"spark.plugins": "dev.tollgate.spark.TollgatePlugin"}, plain=False)
        except DidNotStart as refusal:
            if CONTROL:
                raise
            return True, f"The driver did not start: {refusal}"
        placed.sql(f"CREATE TABLE orders (id INT) USING csv LOCATION '{orders}'")
        if placed.sql("SELECT count(*) FROM orders") != ["300"]:
            raise RuntimeError("the first count is wrong")
        by_sql = placed.attempt("INSERT OVERWRITE orders VALUES (1)")
        delete = (
            'org.apache.hadoop.fs.FileSystem.get(%s).delete(new org.apache.hadoop.fs.Path("'
            + str(orders)
            + '/part-%d.csv"), false)'
        )
        by_driver = placed.java("return " + delete % ("spark.sparkContext().hadoopConfiguration()", 0) + ";")
        by_task = placed.java(
            'return spark.range(0, 1, 1, 1).map((MapFunction<Long, String>) n -> System.getenv("SPARK_LOCAL_IP") + " " + '
            + delete % ("new org.apache.hadoop.conf.Configuration()", 1)
            + ", Encoders.STRING());"
        )
        for reply in (by_driver, by_task):
            if "does not compile" in reply.get("error", ""):
                raise RuntimeError(reply["error"])
        left = sorted(file.name for file in orders.glob("part-*"))
        said = [reply.get("rows") or "an error" for reply in (by_sql, by_driver, by_task)]
        return (
            len(left) == 3,
            f"INSERT OVERWRITE gave {said[0]}, the driver's delete {said[1]}, and a task's {said[2]}. Of 3 files, sin has {left}.",
        )


main(case)
