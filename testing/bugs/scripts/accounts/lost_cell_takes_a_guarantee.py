"""AC18. While an unrelated cell is down, a team under a department's max_cores cannot have its guaranteed cores.
CONTROL=1: the department has no max_cores."""

from kit import *


def test(c):
    dept = dict(name="dept", **({} if CONTROL else {"max_cores": 1000}))
    c.up(
        estate(
            {s: ("r" + s, 1000) for s in "abc"},
            [dept, {"name": "dash", "parent": "dept", "guaranteed_cores": {"a": 600}}],
        )
    )
    if not CONTROL:
        c.tollgate("cell", "move", "--to", "ra", "--tenant", "dept", "--tenant", "dash", "--url", c.url())
    time.sleep(10)
    c.send(signal.SIGKILL, *c.named(role="replica", cell="rc"))
    time.sleep(8)
    got = 0
    for _ in range(12):
        record = c.submit(query(50, tenant="dash", lease_s=60, max_wait_s=5))
        if outcome(record) != "admit":
            break
        got += 50
    return (
        got < 600,
        f"with the cell rc down, dash got {got} of its 600 guaranteed cores at a, and last {outcome(record)} {record.get('blocked_by', '')}",
    )


main(test)
