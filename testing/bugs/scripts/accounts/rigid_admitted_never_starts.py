"""AC12. A rigid preemptible job is admitted on spare that its site will never give it, and holds its GPUs meanwhile.
With `weights`, two tenants of equal weight and a job of 60%. Otherwise no weights, and a job of 90%.
CONTROL=1: the job is small enough for its part."""

import sys

from kit import *


def test(c):
    weights = sys.argv[1:] == ["weights"]
    c.up(
        estate({s: ("r", 100, {"gpus": 4}) for s in "abc"}, [{"name": t, "weight": 1} for t in "xy"] if weights else [])
    )
    slow = c.admit(query(100, tenant="x", value=1, preemptible=True, duration_s=3600, lease_s=600))
    for _ in range(6):
        speed = c.post(slow, "speed")["speed"]
        time.sleep(0.5)
    need(speed == 1, "the first query does not run")
    cores = 40 if CONTROL else 60 if weights else 90
    job = query(
        cores, resources={"gpus": 1}, tenant="y", value=1, preemptible=True, can_slow=False, max_wait_s=600, lease_s=600
    )
    status, record = c.call("PUT", "/v1/queries/job@a?timeout_s=1", job)
    need(status in (200, 202), f"{status} {record}")
    if status == 202 or outcome(record) != "admit":
        return False, "the job was not admitted"
    start = time.monotonic()
    while time.monotonic() - start < 40:
        speed = c.post(slow, "speed")["speed"]
        if c.post("job@a", "speed")["speed"] == 1:
            return False, f"the job started after {time.monotonic() - start:.1f} s"
        time.sleep(0.4)
    return (
        True,
        f"a rigid job of {cores} cores that may wait 600 s was admitted at once, and had speed 0 for 40 s while nothing changed. The other tenant's ran at {speed}",
    )


main(test)
