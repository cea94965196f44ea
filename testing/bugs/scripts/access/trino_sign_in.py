"""The router's check of an analyst's credentials. fra asks for a password, and iad refuses any.

retries  AX6. With a header that differs in each request, the password is tried at iad for each statement. CONTROL=1 sends none.
role     AX7. An analyst who asks for a role that she lacks is told to try again, and not why. CONTROL=1 sends a wrong password instead.
"""

import base64
import time
import uuid

from engines import PASSWORD, TABLES, Engines
from kit import CONTROL, Verdict, main, need, until


def as_ann(password=PASSWORD):
    """As from a load balancer that ends TLS before the gateway."""
    return {
        "Authorization": "Basic " + base64.b64encode(f"ann:{password}".encode()).decode(),
        "X_Forwarded_Proto": "https",
    }


def retries(trino) -> Verdict:
    def refusals():
        time.sleep(12)  # Trino flushes this log every 10 s, and the router keeps a check as long.
        lines = (trino.folder / "iad/var/log/http-request.log").read_text().splitlines()
        return sum("/v1/statement" in line and "\t401\t" in line for line in lines)

    before, began = refusals(), time.monotonic()
    for number in range(20):
        more = {} if CONTROL else {"X_Request_Id": str(uuid.uuid4())}
        need(trino.post_sql(f"SELECT {number}", **as_ann(), **more).wait() == "ok", "each statement to run")
    took_s = time.monotonic() - began
    tries = refusals() - before
    return tries <= took_s / 10 + 2, f"for 20 statements in {took_s:.0f} s, iad refused her password {tries} times"


def role(trino) -> Verdict:
    headers = as_ann("wrong") if CONTROL else as_ann() | {"X_Trino_Role": "system=ROLE{admin}"}
    result = str(trino.post_sql("SELECT 1", **headers).wait())
    return "Access Denied" in result, f"the analyst read: {result[:200]}"


def case(which) -> Verdict:
    with Engines() as trino:
        trino.open(TABLES)
        trino.ask_for_passwords_at_fra()
        need(until(lambda: trino.post_sql("SELECT 1", **as_ann()).wait() == "ok", 60), "a first statement to run")
        return {"retries": retries, "role": role}[which](trino)


main(case)
