"""NEW2500. A checkpoint of a restricted bucketed table's sums has other partitions than in plain Spark.

CONTROL=1 declares the same files without buckets.
"""

from rig.spark import Lake
from rig.verdict import CONTROL, Verdict, main

BUCKETS = "" if CONTROL else "CLUSTERED BY (k) INTO 4 BUCKETS"
QUERY = """return spark.table("t").groupBy("k").count().localCheckpoint()
    .withColumn("partition", spark_partition_id()).agg(sum("partition"));"""
SETTINGS = {
    "spark.sql.adaptive.enabled": "false",
    "spark.sql.shuffle.partitions": 8,
    "spark.tollgate.folder.far.allowedSites": "sin",
    "spark.tollgate.folder.far.aggregatesMayLeave": "true",
}


def case() -> Verdict:
    with Lake({"far": ("far", ["sin"])}) as lake:
        plain, placed = lake.open(SETTINGS)
        plain.java(f"""spark.range(0, 4000, 1, 2).selectExpr("id", "id % 37 AS k")
            .write().bucketBy(4, "k").option("path", "{lake.root}/far/t").saveAsTable("made"); return 0;""")
        for driver in plain, placed:
            driver.sql(f"CREATE TABLE t (id BIGINT, k BIGINT) USING parquet {BUCKETS} LOCATION '{lake.root}/far/t'")
        wanted, got = plain.java(QUERY), placed.java(QUERY)
        return got == wanted, f"plain Spark gives {wanted}, and Tollgate {got}"


main(case)
