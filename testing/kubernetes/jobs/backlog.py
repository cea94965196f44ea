"""Measures how soon a Job starts once its room falls free, while many wait for one site. It sets no limit on that."""

import statistics
import time
from concurrent.futures import ThreadPoolExecutor

from bed import FOREVER, TENANTS, Bed, expect, manifest
from checker import Expected

WAITING = 10_000
AT_ONCE = 4
TURNS = 30


def turns(bed: Bed, when: str) -> None:
    pairs = []
    for _ in range(TURNS):
        old = expect(lambda: (runs := bed.kubelets.running())[AT_ONCE - 1 :] and runs, "full site")
        bed.expected[old[0].job] = Expected(1, 1)
        bed.kubelets.finish(old[0])
        pairs.append((old[0], expect(lambda old=old: [r for r in bed.kubelets.running() if r not in old], "start")[0]))
    leases = bed.leases()
    spans = {
        "from a pod's end to its release": [leases[old.query].ends[0] - old.end for old, _ in pairs],
        "from the release to the next pod's start": [new.start - leases[old.query].ends[0] for old, new in pairs],
        "in all": [new.start - old.end for old, new in pairs],
    }
    print(f"  {when}, over {TURNS} turns:")
    for name, times in spans.items():
        print(f"    median {statistics.median(times):.2f} s, longest {max(times):.2f} s {name}")


def all_wait(bed: Bed, done: int) -> None:
    """Until the controller has told every Job why it waits."""
    start = time.monotonic()
    leader = bed.leading_copy()
    expect(lambda: leader.metric('events_total{reason="Waiting"}') >= WAITING - done, "reason for each wait", 900)
    print(f"  Each Job has its reason after {time.monotonic() - start:.0f} s.")


def run(bed: Bed) -> None:
    count = WAITING + AT_ONCE + 2 * TURNS
    jobs = [manifest(f"backlog-{n}", 16, FOREVER, at="fra", tenant=TENANTS[n % 2]) for n in range(count)]
    with ThreadPoolExecutor(4) as threads:
        made = list(threads.map(lambda job: bed.create(job, 0, 1), jobs))
    # Kubernetes's own controller notes each Job's suspension, and starts no other meanwhile.
    expect(lambda: bed.conditions(made[-1]) or bed.kubelets.of(made[-1]), "end of Kubernetes's own backlog", 900)
    all_wait(bed, 0)
    turns(bed, f"With {WAITING:,} waiting")
    killed = bed.leading_copy().process
    killed.kill()
    killed.wait()
    all_wait(bed, TURNS)
    turns(bed, "Under the next leader")
    running = {run.job for run in bed.kubelets.running()}
    with ThreadPoolExecutor(4) as threads:
        list(threads.map(bed.delete, [job for job in made if job["metadata"]["uid"] not in running]))
    for run in bed.kubelets.running():
        bed.expected[run.job] = Expected(1, 1)
        bed.kubelets.finish(run)
