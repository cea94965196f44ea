#!/usr/bin/env python3
"""IB8. A driver at fra reads a Delta table in a folder that is allowed only at fra. docs/spark.md says "runs at fra".

Right: it gets the rows. CONTROL=1 reads a Parquet table in the same folder.
"""

import sys

sys.dont_write_bytecode = True
from buckets import CONTROL, Buckets, main


def case():
    with Buckets({"home-fra": ("fra", ["fra"])}, delta=True) as lake:
        plain, placed = lake.start(both={"spark.sql.catalog.lake.warehouse": "s3a://home-fra/tables"})
        source = "parquet" if CONTROL else "delta"
        plain.sql(
            f"CREATE TABLE visits USING {source} LOCATION 's3a://home-fra/tables/visits' AS SELECT id FROM range(10)"
        )
        seen, right = [], True
        for columns in ("*", "count(*)"):
            query = f"SELECT {columns} FROM {source}.`s3a://home-fra/tables/visits`"
            reply = placed.attempt(query)
            if "error" in reply and "PlacementException" not in reply["error"]:
                raise RuntimeError(reply["error"])
            right &= sorted(reply.get("rows", [])) == sorted(plain.sql(query))
            seen.append(f"SELECT {columns}: {reply.get('rows') or reply['error'][:190]}")
        return right, " ".join(seen)


main(case)
