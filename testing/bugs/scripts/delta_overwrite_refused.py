"""EN6. A dynamic partition overwrite of a Delta table at fra is refused, since it reads a table at sin.

CONTROL=1 makes it a static overwrite.
"""

from rig.spark import DELTA, Driver, Lake, Result, rows
from rig.verdict import CONTROL, Verdict, main


def overwrite(lake: Lake, driver: Driver) -> Result:
    driver.sql(f"CREATE TABLE events USING parquet LOCATION '{lake.root}/events'")
    driver.sql("CREATE TABLE daily (n BIGINT, day BIGINT) USING delta PARTITIONED BY (day)")
    driver.sql(f"SET spark.sql.sources.partitionOverwriteMode = {'static' if CONTROL else 'dynamic'}")
    result = driver.ask(sql="INSERT OVERWRITE daily SELECT count(*), day FROM events GROUP BY day")
    return result if isinstance(result, str) else driver.sql("SELECT * FROM daily ORDER BY day")


def case() -> Verdict:
    with Lake({"home": ("warehouse", ["fra"]), "events": ("events", ["sin"])}) as lake:
        plain, placed = lake.open(DELTA)
        plain.sql(
            f"INSERT OVERWRITE DIRECTORY '{lake.root}/events' USING parquet SELECT id, id % 3 AS day FROM range(300)"
        )
        wanted, got = rows(overwrite(lake, plain)), overwrite(lake, placed)
        return got == wanted, f"plain Spark gives {wanted}, and Tollgate {got}"


main(case)
