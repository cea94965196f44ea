"""NEW2360. A seeded sample of a bucketed table's sums, if those have run before, picks other rows than in plain Spark.

CONTROL=1 declares the same files without buckets.
"""

from rig.spark import Lake
from rig.verdict import CONTROL, Verdict, main

BUCKETS = "" if CONTROL else "CLUSTERED BY (k) INTO 4 BUCKETS"
SAMPLE = """var sums = spark.table("t").groupBy("k").count(); sums.collect();
    return sums.localCheckpoint().sample(0.3, 3).agg(sum("k"));"""


def case() -> Verdict:
    with Lake({"home": ("home", ["fra"])}) as lake:
        # Without these settings, the two would differ for their numbers of cores, and after any shuffle.
        plain, placed = lake.open({"spark.sql.leafNodeDefaultParallelism": 6, "spark.sql.adaptive.enabled": "false"})
        plain.java(f"""spark.range(0, 4000, 1, 2).selectExpr("id", "id % 37 AS k")
            .write().bucketBy(4, "k").option("path", "{lake.root}/home/t").saveAsTable("made"); return 0;""")
        for driver in plain, placed:
            driver.sql(f"CREATE TABLE t (id BIGINT, k BIGINT) USING parquet {BUCKETS} LOCATION '{lake.root}/home/t'")
        wanted, got = plain.java(SAMPLE), placed.java(SAMPLE)
        return got == wanted, f"plain Spark gives {wanted}, and Tollgate {got}"


main(case)
