"""NEW2383. A statement that never starts has its lease cancelled, but its bill stays on its user's budget.

The client never follows its post. CONTROL=1 posts nothing.
"""

from rig.trino import TWO_SITES, Trino
from rig.verdict import CONTROL, Verdict, main, need, until

TABLES = [{"name": "tpch.tiny.*", "sites": ["fra"], "gb": 1}, {"name": "tpch.sf1.*", "sites": ["iad"], "gb": 1}]


def case() -> Verdict:
    with Trino() as trino:
        trino.open(TABLES, {**TWO_SITES, "tenants": [{"name": "ann", "max_daily_usd": 10}]})
        need(until(lambda: trino.run("SELECT 1") == "ok", 60), "a first statement to run")
        need(CONTROL or trino.begin("SELECT * FROM tpch.tiny.region, tpch.sf1.nation")[0] == 200, "an admission")
        need(until(lambda: not trino.get("/v1/queries?state=running")["queries"], 200), "its lease to end")
        spent = next(one for one in trino.get("/v1/capacity")["resources"] if one["name"] == "usd-day:ann")["reserved"]
        return not spent, f"no data has moved, and {spent} of the budget is taken"


main(case)
