#!/usr/bin/env python3
"""IB4. Rows of an Iceberg table are written to plain files, in a folder at the driver's site. Nothing is restricted.

Right: each write works, as in plain Spark. CONTROL=1 reads the same rows from a Parquet table instead.
"""

import sys

sys.dont_write_bytecode = True
from buckets import CONTROL, LOCAL, Buckets, main


def case():
    with Buckets({}, LOCAL) as lake:
        plain, placed = lake.start()
        plain.sql(
            f"CREATE TABLE lake.db.orders USING iceberg LOCATION '{lake.root}/sin/orders' AS SELECT id FROM range(1000)"
        )
        plain.sql(f"CREATE TABLE files USING parquet LOCATION '{lake.root}/sin/files' AS SELECT id FROM range(1000)")
        source, out = f"parquet.`{lake.root}/sin/files`" if CONTROL else "lake.db.orders", f"{lake.root}/fra"
        placed.sql(f"CREATE TABLE report (id BIGINT) USING parquet LOCATION '{out}/report'")
        replies = {
            "INSERT": placed.attempt(f"INSERT INTO report SELECT * FROM {source}"),
            "CREATE TABLE AS": placed.attempt(
                f"CREATE TABLE copy USING parquet LOCATION '{out}/copy' AS SELECT * FROM {source}"
            ),
            "write.csv": placed.java(f'spark.sql("SELECT count(*) FROM {source}").write().csv("{out}/csv"); return 1;'),
        }
        errors = {name: reply["error"] for name, reply in replies.items() if "error" in reply}
        if any("PlacementException" not in error for error in errors.values()):
            raise RuntimeError(errors)
        return not errors, f"Refused: {list(errors)}. {next(iter(errors.values()), '')[:220]}"


main(case)
