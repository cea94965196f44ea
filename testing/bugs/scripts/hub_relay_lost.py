"""EN9. With the relay of a site that has no Spark down, statements fail, though another route is idle.

The cheap route from sin to fra crosses lon, which has only Tollgate's nodes. Its relay is killed.
CONTROL=1 has the cheap route cross iad, which has Spark, and kills iad's relay.
"""

from rig.spark import Lake
from rig.verdict import CONTROL, Verdict, main, need

HUB, OTHER = ("iad", "lon") if CONTROL else ("lon", "iad")
LINKS = ("fra", HUB, 0.01), (HUB, "sin", 0.01), ("fra", "sin", 0.1), ("fra", OTHER, 0.1)


def case() -> Verdict:
    with Lake({"events": ("events", ["sin"])}) as lake:
        plain, placed = lake.open(links=LINKS, wan="on")
        plain.sql(f"INSERT OVERWRITE DIRECTORY '{lake.root}/events' USING parquet SELECT id FROM range(100000)")
        sql = f"SELECT count(*), sum(id) FROM parquet.`{lake.root}/events`"
        wanted = plain.sql(sql)
        need(placed.sql(sql) == wanted, "the right result with no fault")
        carried = {link["name"]: link["bulk_bytes"] for link in lake.get("/links", lake.named(role="wan")[0])}
        need(carried[f"{HUB}>fra"], "the data to cross the hub")
        lake.kill(f"{HUB}-relay-1")
        wrong = [got for got in (placed.ask(sql=sql) for _ in range(3)) if got != wanted]
        return not wrong, f"with {HUB}'s relay down, {len(wrong)} of 3 statements failed: {wrong[:1]}"


main(case)
