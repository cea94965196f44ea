"""AC11. With weights, one waiting preemptible job keeps 45% of a site idle, and a reservation of one core is refused.
CONTROL=1: no weights."""

import threading

from kit import *


def test(c):
    weight = {} if CONTROL else {"weight": 1}
    c.up(estate(dict.fromkeys("abc", ("r", 100)), [dict(name="urgent", **weight), dict(name="batch", **weight)]))
    c.admit(query(55, tenant="urgent", duration_s=3600, lease_s=600))
    waiter = query(60, tenant="batch", value=1, preemptible=True, can_slow=False, max_wait_s=600)
    need(c.call("PUT", "/v1/queries/nightly@a?timeout_s=1", waiter)[0] == 202, "the batch job does not wait")
    threading.Thread(target=c.sure, args=("PUT", "/v1/queries/nightly@a", waiter), daemon=True).start()
    time.sleep(2)
    record = c.submit(query(1, tenant="urgent"))
    site = c.resources()["a"]
    return outcome(record) != "admit", (
        f"with 55 of 100 cores reserved and a preemptible job waiting, a query of 1 core got {outcome(record)}. {record.get('message', '')} "
        f"/v1/capacity shows {site['reserved'] // 1000} reserved and {site['held'] // 1000} held"
    )


main(test)
