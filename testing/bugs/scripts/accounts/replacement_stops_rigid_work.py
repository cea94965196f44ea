"""AC16. A replacement that grows stops a rigid job, though another site has the data and the room at the same bill.
CONTROL=1: the same query comes with no `replaces`."""

from kit import *


def test(c):
    c.up(estate(dict.fromkeys("abc", ("r", 100))))
    c.admit(query(30, "b", lease_s=600))
    job = c.admit(query(80, "a", preemptible=True, can_slow=False, duration_s=3600, lease_s=600))
    need(any(c.post(job, "speed")["speed"] == 1 or time.sleep(0.5) for _ in range(20)), "the job does not start")

    def stage(cores, **more):
        return {"duration_s": 60, "value": 100, "inputs": [{"sites": ["a", "b"], "gb": 10, "cores": cores}], **more}

    old = c.admit(stage(1))
    if CONTROL:
        c.post(old, "complete")
    record = c.submit(stage(60, **({} if CONTROL else {"replaces": old})))
    need(outcome(record) == "admit", str(record))
    c.post(old, "complete")
    for _ in range(10):
        speed = c.post(job, "speed")
        time.sleep(0.4)
    placed = record["placement"]
    return (
        "stop" in speed,
        f"60 cores were placed as {placed['reserved']['millicores']} for ${placed['usd']}, and the rigid job at a has {speed.get('stop') or 'run on'}",
    )


main(test)
