"""What goes wrong when every copy of the Kubernetes controller dies. Run `testing/kubernetes/trial install` first.

  no_controller.py preempted    MA25. A preempted Job keeps its cores.
  no_controller.py unreleased   MA37. A release that failed is not repeated by the next leader.
  no_controller.py evicted      NEW5061. A pod that is evicted with a long grace outlives its lease.

CONTROL=1 leaves the controllers running.
"""

import os
import sys
from pathlib import Path

from rig.verdict import CONTROL, ROOT, Verdict, main, need, until

sys.path.insert(0, str(ROOT / "testing/kubernetes/jobs"))
from bed import FOREVER, Bed, manifest, path_of
from cases import behaving
from kubelets import path_of as path_of_pod
from stops import take_cores

CACHE = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache")


def kill_copies(bed: Bed) -> None:
    for copy in () if CONTROL else bed.copies:
        copy.stop()


def preempted(bed: Bed) -> Verdict:
    run = bed.started(bed.create(manifest("spare", 32, FOREVER, at="fra", preemptible="true")))
    kill_copies(bed)
    take_cores(bed, "urgent@fra", "fra")
    return bool(until(lambda: run.outcome == "stopped", 15)), f"its pod is {run.outcome} after its cores were taken"


def unreleased(bed: Bed) -> Verdict:
    job = manifest("ending", 8, FOREVER)
    job["spec"]["template"]["spec"]["terminationGracePeriodSeconds"] = 600
    job = bed.create(job)
    run = bed.started(job)
    leader = bed.leading_copy()
    failures = leader.metric("failures_total")
    bed.save("draft", "unknown").rename(bed.deployment.root / "etc/tollgate/token")
    need(until(lambda: leader.metric("failures_total") > failures, 60), "the token to be refused")
    bed.kubelets.finish(run)
    need(until(lambda: "finalizers" not in bed.plane.sure("GET", path_of(job))["metadata"], 60), "a try to release")
    kill_copies(bed)
    bed.deployment.refresh()
    for copy in bed.copies:
        copy.wanted = True
    bed.leading_copy()
    released = bool(until(lambda: run.query in bed.releases_seen, 60))
    return released, f"the complete Job's room was released: {released}"


def evicted(bed: Bed) -> Verdict:
    job = bed.create(behaving(manifest("evicted", 8, FOREVER), stop_s=FOREVER))
    run = bed.started(job)
    pod = bed.kubelets.pods[run.pod]
    kill_copies(bed)
    eviction = {"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": pod["metadata"]["name"]}}
    bed.plane.sure("POST", f"{path_of_pod(pod)}/eviction", eviction | {"deleteOptions": {"gracePeriodSeconds": 3600}})
    need(until(lambda: run.outcome == "stopped" or run.query in bed.releases_seen, 120), "the pod or the lease to end")
    ended = run.query in bed.releases_seen
    return run.outcome == "stopped", f"the pod is {run.outcome}, and its lease has ended: {ended}"


def case(name: str) -> Verdict:
    with Bed(next(CACHE.glob("tollgate/kubernetes-*/bin"))) as bed:
        bed.open()
        return {"preempted": preempted, "unreleased": unreleased, "evicted": evicted}[name](bed)


main(case)
