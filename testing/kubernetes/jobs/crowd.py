"""Many Jobs of two tenants, far more than fit at once, while the controller and a cell's leader fail."""

import random
import signal
import time
from collections.abc import Callable

from bed import CELLS, PATIENCE_S, TENANTS, Bed, expect, manifest
from checker import Run
from rig.api import Json


def job_of(number: int, dice: random.Random) -> Json:
    """Most data is at one site, and some Jobs outlast a few renewals."""
    site = dice.choices(list(CELLS), (6, 3, 1))[0]
    job = manifest(
        f"crowd-{number}",
        cores=dice.choice((1, 2, 2, 4, 4, 8, 16)),
        run_s=dice.uniform(20, 35) if dice.random() < 0.04 else dice.uniform(0.2, 3),
        tenant=dice.choices(TENANTS, (3, 1))[0],
        value=dice.choice((1, 10, 1000)),
        inputs=f"[{{sites: [{site}], gb: {dice.choice((0, 0.1, 2))}}}]",
    )
    pods = dice.choice((1, 1, 1, 2, 3))
    job["spec"] |= {"parallelism": pods, "completions": pods + dice.choice((0, 0, 0, 1)), "ttlSecondsAfterFinished": 0}
    resources = job["spec"]["template"]["spec"]["containers"][0]["resources"]
    resources["requests"]["memory"] = f"{dice.choice((1, 4, 16, 40))}G"
    if dice.random() < 0.1:
        resources["requests"]["nvidia.com/gpu"] = "1"
        resources["limits"] = {"nvidia.com/gpu": "1"}
    return job


def kill_the_controller(bed: Bed) -> None:
    leader = bed.leading_copy()
    killed = leader.process
    killed.kill()
    killed.wait()
    bed.leading_copy()


def kill_a_cells_leader(bed: Bed) -> None:
    replicas = bed.named(role="replica", cell="eu")
    leader = expect(lambda: [one for one in replicas if bed.metric(one, "replica_leads")], "leader of eu")[0]
    bed.kill(leader)
    expect(lambda: [one for one in replicas if bed.metric(one, "replica_leads")], "new leader of eu")
    bed.start(leader)


def freeze_the_controller(bed: Bed) -> None:
    """It wakes with old caches and open calls, and believes that it leads."""
    leader = bed.leading_copy()
    frozen = leader.process
    frozen.send_signal(signal.SIGSTOP)
    bed.leading_copy(but=leader)
    frozen.send_signal(signal.SIGCONT)
    expect(lambda: frozen.poll() is not None, "exit of the old leader")


def add_a_second_leader(bed: Bed) -> None:
    """It competes for another Lease, so both act on every Job from now on."""
    rule = {"apiGroups": ["coordination.k8s.io"], "resources": ["leases"], "verbs": ["get", "patch"]}
    role = "/apis/rbac.authorization.k8s.io/v1/namespaces/tollgate/roles/tollgate-controller"
    rules = bed.plane.sure("GET", role)["rules"]
    bed.plane.sure("PATCH", role, {"rules": [*rules, rule | {"resourceNames": ["rival"]}]})
    bed.copies.append(rival := bed.new_copy("rival", "--election=tollgate/rival"))
    expect(lambda: rival.metric("leader"), "second leader")


SHORT = (kill_the_controller, kill_a_cells_leader, add_a_second_leader)
FULL = (*SHORT[:2], freeze_the_controller, *SHORT, kill_the_controller, kill_a_cells_leader)


def run(bed: Bed, count: int, faults: tuple[Callable[[Bed], None], ...]) -> None:
    dice = random.Random(1)
    jobs = [job_of(number, dice) for number in range(count)]
    uids = {bed.create(job, job["spec"]["completions"])["metadata"]["uid"] for job in jobs}
    pods = sum(job["spec"]["completions"] for job in jobs)

    def succeeded() -> list[Run]:
        with bed.kubelets.lock:
            return [run for run in bed.kubelets.runs.values() if run.job in uids and run.outcome == "succeeded"]

    def reach(wanted: float) -> None:
        while (done := len(succeeded())) < wanted:
            expect(lambda done=done: len(succeeded()) > done, f"progress after {done} of {pods} pods", PATIENCE_S)

    start = time.monotonic()
    for number, fault in enumerate(faults, 1):
        reach(pods * number / (len(faults) + 2))
        print(f"  {time.monotonic() - start:4.0f} s, {len(succeeded())} of {pods} pods: {fault.__name__}")
        fault(bed)
    reach(pods)
    for rival in bed.copies[2:]:
        assert rival.metric('events_total{reason="Admitted"}'), "the second leader admitted nothing"
    for tenant in TENANTS:
        path = f"/apis/batch/v1/namespaces/{tenant}/jobs"
        expect(lambda path=path: not bed.plane.sure("GET", path)["items"], f"removal of the Jobs of {tenant}")
    while bed.copies[2:]:
        bed.copies.pop().stop()
