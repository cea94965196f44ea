"""RD3. A query that ended long ago must be given no spare. It is cancelled at another node while a reservation holds it at speed 0.
CONTROL=1 cancels it at the node that its holder asks."""

import time

from kit import *

NODE, JOBS = "fra-agent-1", 8


def trial(cluster, n):
    ids = [f"job{n}-{k}@fra" for k in range(JOBS)]
    cluster.admit(NODE, pinned(f"all{n}@fra", "fra", 100, lease_s=60))
    followers = []
    for id in ids:
        cluster.admit(NODE, pinned(id, "fra", 10, preemptible=True, lease_s=60))
        followers.append(Follower(cluster, NODE, id))
        time.sleep(0.06)
    followers[-1].await_speed(0)
    for id in ids:
        need(
            cluster.post(NODE if CONTROL else cluster.a_replica, id, "cancel")[1]["lease"]["state"] == "cancelled",
            "it was not cancelled",
        )
    ended = now()
    time.sleep(10)
    cluster.post(NODE, f"all{n}@fra", "complete")
    time.sleep(4)
    late = []
    for follower in followers:
        follower.done.set()
        late += [
            (sent - ended, answer)
            for sent, status, answer in follower.calls
            if status == 200 and sent > ended + 3 and answer["speed"] > 0
        ][:1]
    print(n, len(late), "of", JOBS, late[:1], flush=True)
    return late


def test(cluster):
    cluster.up(
        {"sites": [{"name": "fra", "region": "eu", "servers": 10, "cores_per_server": 10}], "links": []}, "--wan", "off"
    )
    late = [after for n in range(3) for after, answer in trial(cluster, n)]
    return late, f"{len(late)} of {3 * JOBS} cancelled queries were given spare" + (
        f", {min(late):.0f} s after their end" if late else ""
    )


run(test)
