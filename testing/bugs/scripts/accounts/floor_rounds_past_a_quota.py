"""AC13. An idle estate refuses a query with a deadline that is just as large as its tenant's max_cores, if it must be split.
CONTROL=1: it has no deadline."""

from kit import *


def test(c):
    c.up(estate(dict.fromkeys("abc", ("r", 100)), [{"name": "t", "max_cores": 200}]))
    for _ in range(9):  # From eight runs on, a tenant gets floors.
        c.post(c.admit(query(1, tenant="t", duration_s=10)), "complete", {"actual": {"full_speed_s": 10}})
    body = {
        "tenant": "t",
        "duration_s": 60,
        "value": 1e6,
        "max_wait_s": 5,
        "inputs": [{"sites": ["a", "b", "c"], "gb": 1, "cores": 200}],
    }
    record = c.submit(body if CONTROL else {**body, "finish_within_s": 80})
    floor = record.get("placement", {}).get("floor", 1)
    return outcome(record) != "admit" or floor == 0, (
        f"200 cores under max_cores: 200 got {outcome(record)} {record.get('blocked_by', f'with floor {floor}')}. {record.get('message', '')}"
    )


main(test)
