"""RE6. A `resume` that the client refuses must leave the running holder its lease.

One Python client follows speeds, and runs a preemptible query. A second, which does not, calls `resume`, and is refused as
the manual says. CONTROL=1 leaves that call out.
"""

from kit import *

sys.path.insert(0, str(ROOT / "clients/python/src"))
import tollgate


def case(c):
    c.up(estate("abc", []), "--wan", "off")
    query = {
        "id": "q@a",
        "duration_s": 600,
        "max_wait_s": 20,
        "lease_s": 9,
        "preemptible": True,
        "inputs": [{"sites": ["a"], "gb": 0, "cores": 10}],
    }
    refusal = None
    try:
        with tollgate.Client([c.url()], follow_speeds=True).reserve(query) as running:
            if not CONTROL:
                try:
                    with tollgate.Client([c.url()]).resume("q@a"):
                        return True, "the resume was not refused"
                except tollgate.Refused as fault:
                    refusal = fault
            for _ in range(120):
                running.check()
                time.sleep(0.1)
    except tollgate.LeaseLost as lost:
        time.sleep(10)
        return (
            False,
            f"the resume raised {refusal!r}, yet the holder got {lost!r}. The lease is now {c.record('q@a')['lease']['state']}",
        )
    return True, "the holder kept its lease"


main(case)
