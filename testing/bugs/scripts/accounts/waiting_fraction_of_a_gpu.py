"""AC9. A query that waits while gpus joins whole_resources is admitted with half a GPU. CONTROL=1: it comes after the edit."""

from kit import *


def test(c):
    def topology(whole):
        return estate({s: ("r", 100, {"gpus": 4}) for s in "abc"}, whole_resources=whole)

    c.up(topology([]))
    blocker = c.admit(query(1, resources={"gpus": 4}, lease_s=600))
    half = query(1, resources={"gpus": 0.5}, max_wait_s=120, lease_s=120)
    if not CONTROL:
        need(c.call("PUT", "/v1/queries/half@a?timeout_s=1", half)[0] == 202, "it does not wait")
    c.apply(topology(["gpus"]))
    c.post(blocker, "complete")
    status, record = c.sure("PUT", "/v1/queries/half@a", half)
    held = record.get("placement", {}).get("reserved", {}).get("resources")
    return bool(held), f"after the edit it got {status} {record.get('decision', '')}, and holds {held}"


main(test)
