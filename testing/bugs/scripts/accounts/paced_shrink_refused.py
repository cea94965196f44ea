"""AC4. A preemptible query cannot give memory back once its site's memory has been lowered. CONTROL=1: it is not preemptible."""

from kit import *


def test(c):
    def topology(memory):
        return estate({s: ("r", 100, {"memory_gb": memory}) for s in "abc"})

    more = {} if CONTROL else {"preemptible": True}
    c.up(topology(200))
    old = c.admit(query(10, resources={"memory_gb": 100}, lease_s=60, **more))
    c.admit(query(10, resources={"memory_gb": 100}, lease_s=60))
    c.apply(topology(120))
    record = c.submit(query(5, resources={"memory_gb": 50}, lease_s=60, replaces=old, **more))
    return outcome(
        record
    ) != "admit", f"a shrink from 10 cores and 100 GB to 5 and 50 got {outcome(record)}. {record.get('message', '')}"


main(test)
