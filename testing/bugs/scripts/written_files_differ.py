"""EN11. A write that sorts within partitions, or repartitions, makes other files than in plain Spark.

CONTROL=1 starts from a checkpoint in fixed partitions, and not from the table's shards.
"""

from rig.spark import HOSTS, Driver, Lake
from rig.verdict import CONTROL, Verdict, main

FIRST = '.repartition(4, col("id")).localCheckpoint()' if CONTROL else ""


def case() -> Verdict:
    with Lake({"home": ("home", ["fra"]), **{f"t-{site}": (f"t/o={site}", [site]) for site in HOSTS}}) as lake:
        # Without this setting, the two would differ for their numbers of cores.
        plain, placed = lake.open({"spark.sql.leafNodeDefaultParallelism": 6})
        plain.java(f"""spark.range(0, 3000, 1, 2).selectExpr("id", "array('fra', 'iad', 'sin')[int(id % 3)] AS o")
            .write().mode("append").partitionBy("o").parquet("{lake.root}/t"); return 0;""")

        def sums(driver: Driver, call: str) -> list[str]:
            out = f"{lake.root}/home/{next(lake.numbers)}"
            driver.java(f'spark.read().parquet("{lake.root}/t"){FIRST}.{call}.write().parquet("{out}"); return 0;')
            return plain.sql(f"SELECT sum(id) FROM parquet.`{out}` GROUP BY _metadata.file_name ORDER BY 1")

        calls = 'sortWithinPartitions("id")', "repartition(3)"
        wanted, got = ([sums(driver, call) for call in calls] for driver in (plain, placed))
        return got == wanted, f"the sums of each file's rows are {wanted} in plain Spark, and {got} with Tollgate"


main(case)
