"""AC14. `audit` reports an overbooking that did not happen, if a query is replaced after its department's quota has moved
and the department has a guarantee under it. CONTROL=1: there is no guarantee."""

from kit import *


def test(c):
    dash = dict(name="dash", parent="dept", **({} if CONTROL else {"guaranteed_cores": {"b": 10}}))
    c.up(
        estate(
            {"a": ("east", 100), "b": ("west", 100), "c": ("west", 100)},
            [{"name": "dept", "max_cores": 100}, dash, {"name": "batch", "parent": "dept"}],
        )
    )
    old = c.admit(query(20, tenant="batch", lease_s=60, max_wait_s=20))
    for cell in ("east", "west"):
        c.tollgate("cell", "move", "--to", cell, "--tenant", "dept", "--url", c.url())
        time.sleep(3)
    new = c.admit(query(20, tenant="batch", lease_s=60, max_wait_s=20, replaces=old))
    c.post(old, "complete")
    c.post(new, "complete")
    audit = c.tollgate("audit", "--url", c.url(), check=False)
    need(audit.returncode in (0, 1), audit.stderr)
    faults = [line.strip() for line in audit.stdout.splitlines() if "BROKEN" in line or ", event " in line]
    return (
        audit.returncode == 1,
        f"at most 20 of the quota's 100 cores were ever held, and audit exits with {audit.returncode}. {' '.join(faults)}",
    )


main(test)
