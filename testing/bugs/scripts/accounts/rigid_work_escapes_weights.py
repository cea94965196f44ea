"""AC15. A tenant of weight 1 takes most of a site's spare from one of weight 3, by running rigid jobs.
With `guarantee`, there are no weights, and it multiplies an idle guarantee of 10 cores. CONTROL=1: its jobs can slow."""

import sys
from concurrent.futures import ThreadPoolExecutor

from kit import *


def test(c):
    guarantee = sys.argv[1:] == ["guarantee"]
    tenants = (
        [{"name": "light", "guaranteed_cores": {"a": 10}}]
        if guarantee
        else [{"name": "heavy", "weight": 3}, {"name": "light", "weight": 1}]
    )
    c.up(estate(dict.fromkeys("abc", ("r", 100)), tenants))
    terms = {"preemptible": True, "duration_s": 3600, "lease_s": 600}
    heavy = c.admit(query(100, tenant="heavy", value=1000, **terms))
    jobs = []
    with ThreadPoolExecutor(8) as pool:

        def poll():
            speeds = list(pool.map(lambda key: c.post(key, "speed")["speed"], [heavy, *jobs]))
            time.sleep(0.3)
            return 100 * speeds[0], 10 * sum(speeds[1:])

        for _ in range(8):
            cores = poll()
        need(cores[0] == 100, "the heavy tenant does not run")
        for _ in range(10):
            record = c.submit(query(10, tenant="light", value=1, can_slow=CONTROL, **terms))
            if outcome(record) == "admit":
                jobs.append(record["id"])
            for _ in range(4):
                poll()
        for _ in range(25):
            cores = poll()
    return (
        cores[1] > 25 + 10 + 1,
        f"heavy asked first and wants the whole site. It ends with {cores[0]:.0f} cores, and light with {cores[1]:.0f}",
    )


main(test)
