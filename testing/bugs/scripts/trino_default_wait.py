"""HO7. With the router's max_wait_s 0, a tenant's default wait holds a statement until the gateway gives an empty 500.

CONTROL=1 gives the tenant no default wait.
"""

from rig.api import query
from rig.trino import TWO_SITES, Trino
from rig.verdict import CONTROL, Verdict, main, need, until


def case() -> Verdict:
    tenant = {"name": "ann", "max_cores": 64, **({} if CONTROL else {"default_max_wait_s": 120})}
    with Trino() as trino:
        trino.open([{"name": "*", "sites": ["fra"], "gb": 0.01}], {**TWO_SITES, "tenants": [tenant]})
        need(until(lambda: trino.run("SELECT 1") == "ok", 60), "a first statement to run")
        need(until(lambda: not trino.get("/v1/queries?state=running")["queries"], 100), "its release")
        for site in "fra", "iad":
            trino.admit(f"fills-{site}", query(64, site, lease_s=200, value=10000))
        answer = trino.run("SELECT 1")
        return answer.startswith("HTTP 400"), f"with both sites full, a statement gets {answer}"


main(case)
