"""KN36. An open table has, for one analyst or for `all`, a row filter that reads a restricted one.

The router sends the first try to a cluster that denies it.

CONTROL=1 keeps the open table at the restricted one's site.
"""

from rig.trino import Trino
from rig.verdict import CONTROL, Verdict, main, need, until

TABLES = [
    {"name": "tpch.tiny.*", "sites": ["iad" if CONTROL else "fra"], "gb": 1},
    {"name": "tpch.sf1.*", "sites": ["iad"], "gb": 0.01, "allowed_sites": ["iad"]},
]
FILTER = "regionkey IN (SELECT regionkey FROM tpch.sf1.region)"


def case(user: str) -> Verdict:
    users = ".*" if user == "all" else user
    rules = [{"user": users, "table": "nation", "privileges": ["SELECT"], "filter": FILTER}, {"privileges": ["SELECT"]}]
    with Trino() as trino:
        trino.open(TABLES, rules={"tables": rules})
        need(until(lambda: trino.run("TABLE tpch.sf1.region") == "ok", 60), "the restricted table to be read")
        answer = trino.run("TABLE tpch.tiny.nation")
        again = until(lambda: trino.run("TABLE tpch.tiny.nation") == "ok", 10)
        return answer == "ok", f"The first try: {answer}. A later one ran: {bool(again)}"


main(case)
