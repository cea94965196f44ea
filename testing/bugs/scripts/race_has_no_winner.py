"""KN32. Three cells ask at once for a site's last 20 cores, while idle loans are out, and all three are refused.

CONTROL=1 asks in turn.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from rig.api import mesh, outcome, pinned
from rig.cluster import Local
from rig.verdict import CONTROL, Verdict, main, need

SITES = ("na1", "eu1", "ap1")
RACES = 15


def ask(cluster: Local, site: str, name: str, cores: int, **more: int) -> str:
    return outcome(cluster.submit(f"{name}@{site}", pinned(cores, "na1", lease_s=600, **more), f"{site}-agent-1"))


def race(cluster: Local, turn: int) -> set[str]:
    for site in SITES[1:]:
        need(ask(cluster, site, f"small{turn}", 2, max_wait_s=30) == "admit", "a small query to borrow")
    for site in SITES[1:]:
        cluster.post(f"small{turn}@{site}", "complete", at=f"{site}-agent-1")
    time.sleep(2)
    order = SITES[turn % 3 :] + SITES[: turn % 3]
    with ThreadPoolExecutor(1 if CONTROL else 3) as pool:
        outcomes = list(pool.map(lambda site: ask(cluster, site, f"race{turn}", 20), order))
    for site, got in zip(order, outcomes, strict=True):
        if got == "admit":
            cluster.post(f"race{turn}@{site}", "complete", at=f"{site}-agent-1")
    time.sleep(1)
    return set(outcomes)


def case() -> Verdict:
    topology = mesh({site: site[:2] for site in SITES})
    for link, rtt_ms in zip(topology["links"], (80, 180, 160), strict=True):
        link["rtt_ms"] = rtt_ms
    with Local() as cluster:
        cluster.up(topology, "--replicas", 3, *[f"--replica-sites={site[:2]}={site},{site},{site}" for site in SITES])
        need(ask(cluster, "na1", "most", 80, max_wait_s=30) == "admit", "80 cores to be taken")
        lost = [race(cluster, turn) for turn in range(RACES)].count({"no_capacity"})
        return lost == 0, f"{lost} of {RACES} races had no winner"


main(case)
