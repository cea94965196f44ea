"""AC10. With weights, a tenant is refused its own idle guaranteed cores while a sibling waits. CONTROL=1: no weights."""

import threading

from kit import *


def test(c):
    c.up(
        estate(
            dict.fromkeys("abc", ("r", 100)),
            [
                {"name": "dept", "max_cores": 100},
                {"name": "dash", "parent": "dept", "guaranteed_cores": {"a": 50}},
                dict(name="batch", parent="dept", **({} if CONTROL else {"weight": 4})),
            ],
        )
    )
    c.admit(query(50, "b", tenant="batch", value=1, duration_s=3600, lease_s=600))  # All that the guarantee leaves it.
    c.admit(query(25, "a", tenant="dash", lease_s=600))
    waiter = query(40, "b", tenant="batch", value=1, max_wait_s=600)
    need(c.call("PUT", "/v1/queries/next@a?timeout_s=1", waiter)[0] == 202, "the batch query does not wait")
    threading.Thread(target=c.sure, args=("PUT", "/v1/queries/next@a", waiter), daemon=True).start()
    time.sleep(2)
    record = c.submit(query(10, "a", tenant="dash", max_wait_s=15))
    shown = {
        name: r["reserved"] // 1000
        for name, r in c.resources().items()
        if name in ("a", "cores:dept", "kept-cores:dash")
    }
    return outcome(record) != "admit", (
        f"dash holds 25 of its 50 guaranteed cores, and its query of 10 more, which may wait 15 s, got {outcome(record)} "
        f"{record.get('blocked_by', '')}. Reserved: {shown}"
    )


main(test)
