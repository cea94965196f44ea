"""KN28. A duplicate `run` that is stopped around an election spends the ID, so the first one's job runs nowhere.

Four IDs each have two waiting `run`s, at two agents. The leader is killed, and the duplicates get SIGTERM over the next
second. It rests on a race, so it takes up to three elections. CONTROL=1 kills a follower.
"""

import signal
import subprocess
import time

from rig.api import mesh, outcome, pinned
from rig.cluster import NO_WAN, ONE_CELL, Local
from rig.verdict import CONTROL, Verdict, main, need, until
from rig.workspace import TOLLGATE


def lost_in_an_election(cluster: Local, turn: int) -> dict[str, str]:
    def start(which: str, key: str, agent: str) -> subprocess.Popen[str]:
        file = cluster.save(f"{key}.json", pinned(10, id=key, max_wait_s=200))
        return cluster.spawn(
            f"{which}-{key}", TOLLGATE, "run", "--url", cluster.url(agent), file, "--", "echo", "it ran"
        )

    cluster.admit(f"busy{turn}", pinned(100, lease_s=600, max_wait_s=40))
    keys = [f"nightly{turn}-{n}" for n in range(4)]
    firsts = [start("first", key, "a-agent-1") for key in keys]
    need(
        until(lambda: all(cluster.call("GET", f"/v1/queries/{key}?peek=true")[0] == 202 for key in keys), 90),
        "the first ones to wait",
    )
    seconds = [start("second", key, "a-agent-2") for key in keys]
    need(
        until(lambda: all("Submitting" in cluster.log(f"second-{key}") for key in keys), 90), "the duplicates to start"
    )
    time.sleep(4)
    need(all(one.poll() is None for one in firsts + seconds), "all to wait")
    leader = cluster.leader()
    victim = next(name for name in cluster.named(role="replica") if (name == leader) != CONTROL)
    cluster.send(signal.SIGKILL, victim)
    for second in seconds:
        time.sleep(0.15)
        second.terminate()
    for second in seconds:
        second.wait(60)
    cluster.post(f"busy{turn}", "complete")
    for first in firsts:
        first.wait(90)
    cluster.start(victim)
    need(cluster.ready(), "the replica to rejoin")
    return {
        key: outcome(cluster.get(f"/v1/queries/{key}")) for key in keys if "it ran" not in cluster.log(f"first-{key}")
    }


def case() -> Verdict:
    with Local() as cluster:
        cluster.up(mesh({"a": "r"}), *ONE_CELL, *NO_WAN, "--agents", 2)
        for turn in range(3):
            if lost := lost_in_an_election(cluster, turn):
                return False, f"these jobs ran nowhere: {lost}"
        return True, "all 12 jobs ran"


main(case)
