"""Many Jobs of two tenants, far more than fit at once, while the controller and a cell's leader fail."""

import random
import signal
from collections.abc import Callable

from bed import CELLS, TENANTS, Bed, expect, manifest
from rig.api import Json
from rig.verdict import until


def job_of(number: int, dice: random.Random) -> Json:
    """Most data is at one site, and some Jobs outlast a few renewals."""
    site = dice.choices(list(CELLS), (6, 3, 1))[0]
    long = dice.random() < 0.05
    job = manifest(
        f"crowd-{number}",
        cores=dice.choice((1, 2, 2, 4, 4, 8, 16)),
        run_s=dice.uniform(22, 30) if long else dice.uniform(0.2, 3),
        tenant=dice.choices(TENANTS, (3, 1))[0],
        value=dice.choice((1, 10, 1000)),
        inputs=f"[{{sites: [{site}], gb: {dice.choice((0, 0.1, 2))}}}]",
    )
    job["metadata"]["labels"]["crowd"] = "true"
    pods = dice.choice((1, 1, 1, 2, 3))
    job["spec"] |= {
        "parallelism": pods,
        "completions": pods + (not long and dice.random() < 0.25),
        "ttlSecondsAfterFinished": 0,
    }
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
FULL = (*SHORT[:2], freeze_the_controller, *SHORT, kill_a_cells_leader, kill_the_controller)


def run(bed: Bed, count: int, faults: tuple[Callable[[Bed], None], ...]) -> None:
    """The Jobs come in waves, and each fault strikes while some run and others wait."""
    dice = random.Random(1)
    jobs = [job_of(number, dice) for number in range(count)]
    uids = bed.crowd_uids

    def succeeded() -> int:
        with bed.kubelets.lock:
            return sum(run.job in uids and run.outcome == "succeeded" for run in bed.kubelets.runs.values())

    def reach(wanted: int) -> None:
        while (done := succeeded()) < wanted:
            expect(lambda done=done: succeeded() > done, f"progress after {done} pods")

    waves = len(faults) + 1
    pods = 0
    for number, fault in enumerate((*faults, None)):
        done = succeeded()
        for job in jobs[number::waves]:
            uids.add(bed.create(job, job["spec"]["completions"])["metadata"]["uid"])
            pods += job["spec"]["completions"]
        if fault:
            reach(done + 5)
            print(f"  {succeeded()} of {pods} pods are done, and {len(bed.kubelets.running())} run: {fault.__name__}")
            fault(bed)
    reach(pods)
    rival = bed.copies.pop()
    admitted = 'events_total{reason="Admitted"}'
    for number in range(count, count + 100):
        if not rival.metric(admitted):
            job = job_of(number, dice)
            bed.create(job, job["spec"]["completions"])
            until(lambda: rival.metric(admitted), 0.5, 0.1)
    assert rival.metric(admitted), "the second leader admitted nothing"
    for tenant in TENANTS:
        path = f"/apis/batch/v1/namespaces/{tenant}/jobs?labelSelector=crowd"
        expect(lambda path=path: not bed.plane.sure("GET", path)["items"], f"removal of the Jobs of {tenant}")
    print(f"  The second leader was the first to resume {rival.metric(admitted):.0f} Jobs.")
    rival.stop()
