"""LE6. Beside held room, the quote of a query that may wait is a rejection, and the query is admitted at once.

CONTROL=1 has no room held.
"""

import threading

from rig.api import Json, estate, outcome, query
from rig.cluster import Local
from rig.verdict import CONTROL, Verdict, main, need, until


def quote(cluster: Local, body: Json) -> str:
    return outcome(cluster.sure("POST", "/v1/quote", body)[1])


def case() -> Verdict:
    with Local() as cluster:
        cluster.up(estate({"a": 100}))
        cluster.admit("running", query(50, duration_s=40, lease_s=300))
        if not CONTROL:
            large = "PUT", "/v1/queries/large", query(80, max_wait_s=60)
            threading.Thread(target=cluster.sure, args=large, daemon=True).start()
            need(until(lambda: quote(cluster, query(40, id="probe")) == "no_capacity", 35), "room to be held")
        body = query(40, id="q", value=5, max_wait_s=60)
        quoted, decided = quote(cluster, body), outcome(cluster.submit("q", body))
        return quoted == decided, f"the quote is {quoted}, and the decision {decided}"


main(case)
