"""AC7. Once a sibling gets its first guarantee, a running query cannot be moved at the same size.
CONTROL=1: the sibling's guarantee is raised to the same figure, from one core."""

from kit import *


def test(c):
    def topology(guaranteed, state="active"):
        dash = dict(name="dash", parent="dept", **({"guaranteed_cores": {"c": guaranteed}} if guaranteed else {}))
        whole = estate(
            dict.fromkeys("abc", ("r", 100)),
            [{"name": "dept", "max_cores": 100}, dash, {"name": "batch", "parent": "dept"}],
        )
        whole["sites"][0]["state"] = state
        return whole

    c.up(topology(1 if CONTROL else 0))
    old = c.admit(query(80, "a", tenant="batch", lease_s=60))
    c.apply(topology(30, "draining"))
    record = c.submit(query(80, "b", tenant="batch", lease_s=60, replaces=old))
    return (
        outcome(record) != "admit",
        f"moving 80 cores off a draining site to an idle one got {outcome(record)}. {record.get('message', '')}",
    )


main(test)
