"""EN10. A seeded sample of a cached, bucketed table picks other rows than in plain Spark.

CONTROL=1 declares the same files without buckets.
"""

from rig.spark import Lake
from rig.verdict import CONTROL, Verdict, main

BUCKETS = "" if CONTROL else "CLUSTERED BY (k) INTO 4 BUCKETS"
SAMPLE = 'return spark.table("t").cache().sample(0.1, 3).agg(sum("id"));'


def case() -> Verdict:
    with Lake({"home": ("home", ["fra"])}) as lake:
        # Without this setting, the two would differ for their numbers of cores.
        plain, placed = lake.open({"spark.sql.leafNodeDefaultParallelism": 6})
        plain.java(f"""spark.range(0, 4000, 1, 2).selectExpr("id", "id % 37 AS k")
            .write().bucketBy(4, "k").option("path", "{lake.root}/home/t").saveAsTable("made"); return 0;""")
        for driver in plain, placed:
            driver.sql(f"CREATE TABLE t (id BIGINT, k BIGINT) USING parquet {BUCKETS} LOCATION '{lake.root}/home/t'")
        wanted, got = plain.java(SAMPLE), placed.java(SAMPLE)
        return got == wanted, f"plain Spark gives {wanted}, and Tollgate {got}"


main(case)
