"""AX5. For a minute after a tenant is given a max_run_s, the router starts statements that can outlive their leases.

CONTROL=1 waits that minute before it posts the statement.
"""

import time

from engines import LONG, TABLES, TWO_SITES, Engines
from kit import CONTROL, Verdict, main, need, until


def case() -> Verdict:
    with Engines() as trino:
        trino.open(TABLES)
        need(until(lambda: trino.run("SELECT 1") == "ok", 60), "a first statement to run")
        need(until(lambda: not trino.leases(), 20), "its lease to end")
        trino.apply({**TWO_SITES, "tenants": [{"name": "ann", "max_run_s": 20}]})
        time.sleep(65 if CONTROL else 3)
        statement = trino.post_sql(LONG)
        if not statement.runs():
            need("max_run_s" in statement.result, f"a refusal that names max_run_s: {statement.result}")
            return True, "the statement was refused, since it could outlive its lease"
        (lease,) = trino.leases()
        trino.stop("router")
        need(until(lambda: not trino.get(f"/v1/queries/{lease}")["may_run"], 60), "the lease to end")
        time.sleep(10)
        state = trino.state(statement)
        return (
            state != "RUNNING",
            f"10 s after its lease expired, the query is {state}, with {trino.reserved('fra') / 1000:g} cores reserved",
        )


main(case)
