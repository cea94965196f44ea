"""AX9. A router that restarts while its node is silent lets a preemptible query run on, on cores that others have reserved.

The router is given one agent's URL, and that agent is paused. CONTROL=1 does not restart the router.
"""

import signal
import time

from engines import LONG, TABLES, Engines
from kit import CONTROL, Verdict, main, need, pinned, until


def case() -> Verdict:
    with Engines() as trino:
        trino.open(TABLES)
        trino.stop("router")
        _, words, options = trino.processes["router"]
        trino.processes["router"] = (None, (*words[: words.index("--dir")], "--url", trino.url("iad-agent-1")), options)
        trino.again("router")
        need(until(lambda: trino.run("SELECT 1") == "ok", 60), "a first statement to run")
        statement = trino.post_sql(LONG, X_Trino_Client_Tags="tollgate-preemptible")
        need(statement.runs() and statement.wait(3) is None, f"a preemptible statement to run: {statement.result}")

        if not CONTROL:
            trino.stop("router")
        trino.send(signal.SIGSTOP, "iad-agent-1")
        if not CONTROL:
            trino.again("router")
        time.sleep(15)  # More than the router's patience.
        trino.admit("urgent@fra", pinned(60, "fra", lease_s=60))
        statement.wait(20)
        state = trino.state(statement)
        return (
            state != "RUNNING",
            f"with a router running, and 60 of 64 cores reserved for 20 s, the preemptible query of 40 is {state}",
        )


main(case)
