"""RD2. A site of 100 cores runs two rigid jobs of 50. One ends, and 50 cores are reserved. The other job still fits, so it must run on.
  replace  (default) the first job is replaced by a query that reserves the same 50 cores
  complete           the first job is completed at another node, and then a new query reserves 50 cores
CONTROL=1 completes the first job, and waits 6 s before the reservation."""

import sys
import time

from kit import *

HOW = sys.argv[1] if sys.argv[1:] else "replace"
NODE, TRIES = "fra-agent-1", 4


def trial(cluster, n):
    dear, cheap, new = f"dear{n}@fra", f"cheap{n}@fra", f"new{n}@fra"
    rigid = {"preemptible": True, "can_slow": False, "lease_s": 60, "max_wait_s": 10}
    cluster.admit(NODE, pinned(dear, "fra", 50, tenant="a", **rigid, value=5))
    cluster.admit(NODE, pinned(cheap, "fra", 50, tenant="b", **rigid, value=1))
    first, second = Follower(cluster, NODE, dear), Follower(cluster, NODE, cheap)
    first.await_speed(1)
    second.await_speed(1)
    time.sleep(2)
    need(not first.stop() and not second.stop(), "a job was stopped before anything was reserved")

    first.done.set()  # its holder stops it, and asks for no more speeds
    first.join()
    if CONTROL or HOW == "complete":
        need(
            cluster.post(cluster.a_replica, dear, "complete")[1]["lease"]["state"] == "completed",
            "it was not completed",
        )
        time.sleep(6 * CONTROL)
        cluster.admit(NODE, pinned(new, "fra", 50, tenant="a"))
    else:
        cluster.admit(NODE, pinned(new, "fra", 50, tenant="a", replaces=dear))
        time.sleep(0.5)  # step 3 of a replacement follows the answer
        cluster.post(NODE, dear, "complete")
    time.sleep(4)
    second.done.set()
    second.join()
    stop = second.stop()
    need(not stop or stop["reason"] == "reclaimed", f"the machine is too slow: {stop}")
    lease = cluster.post(NODE, cheap, "cancel")[1]["lease"]
    cluster.post(NODE, new, "complete")
    print(n, "the other job:", stop or "ran on", lease, flush=True)
    time.sleep(3)
    return bool(stop)


def test(cluster):
    cluster.up(
        {"sites": [{"name": "fra", "region": "eu", "servers": 10, "cores_per_server": 10}], "links": []}, "--wan", "off"
    )
    stops = sum(trial(cluster, n) for n in range(TRIES))
    return (
        stops,
        f"a rigid job of 50 cores was stopped in {stops} of {TRIES} tries, beside only 50 reserved cores of 100",
    )


run(test)
