#!/usr/bin/env python3
"""IB11. A MERGE changes rows at both sites of a spread Iceberg table. It runs in enforce mode, and then in shadow mode.

Right: the shadow's line says "would refuse" if enforce refused it, and does not if enforce ran it. CONTROL=1 keeps the table at sin.
"""

import re
import sys

sys.dont_write_bytecode = True
from buckets import CONTROL, HOSTS, LOCAL, Buckets, main, until


class Remembering(Buckets):
    def driver(self, name, host, settings):
        self.settings = settings
        return super().driver(name, host, settings)


def case():
    with Remembering({}, LOCAL) as lake:
        plain, placed = lake.start()
        shadow = lake.driver(
            "shadow", HOSTS["fra"], {**lake.settings, "spark.master": "local[2]", "spark.tollgate.mode": "shadow"}
        )
        shadow.java(
            'org.apache.logging.log4j.core.config.Configurator.setLevel("dev.tollgate.spark.shadow", org.apache.logging.log4j.Level.INFO); return 1;'
        )
        plain.sql(
            f"CREATE TABLE lake.db.t USING iceberg LOCATION '{lake.root}/sin/t' AS SELECT id, 'x' AS s FROM range(100)"
        )
        if not CONTROL:
            plain.sql(f"ALTER TABLE lake.db.t SET TBLPROPERTIES ('write.data.path' = '{lake.root}/fra/t/data')")
        plain.sql("INSERT INTO lake.db.t SELECT id, 'x' FROM range(100, 200)")
        merge = "MERGE INTO lake.db.t t USING (SELECT id FROM range(50, 150)) s ON t.id = s.id WHEN MATCHED THEN UPDATE SET s = 'm'"
        error = placed.attempt(merge).get("error")
        if error and "PlacementException" not in error:
            raise RuntimeError(error)
        shadow.sql(merge)
        log = next(lake.folder.glob("shadow-*.log"))
        verdict = until(
            "the shadow's line", lambda: re.search(r"Tollgate (would \w+|has no quote).*\(MERGE", log.read_text()), 60
        )[1]
        return verdict == "has no quote" or (verdict == "would refuse") == bool(
            error
        ), f"Enforce {'refused' if error else 'ran'} it, and the shadow said '{verdict}'."


main(case)
