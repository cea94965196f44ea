"""Pods that are hard to stop in time, and callers that would free their room early. The checker judges these too."""

import json
import signal
import time
from collections.abc import Iterator
from contextlib import contextmanager

from bed import FOREVER, OUTAGE_S, PATIENCE_S, Bed, expect, manifest, path_of
from cases import WHOLE_SITE, behaving, finish_last
from checker import Run
from control_plane import QPS
from kubelets import path_of as path_of_pod
from rig.api import Json, http
from rig.verdict import until


def wide(name: str, pods: int, cores: float, **more: object) -> Json:
    """Its pods use all their grace."""
    job = behaving(manifest(name, cores, FOREVER, **more), stop_s=FOREVER)
    job["spec"] |= {"parallelism": pods, "completions": pods}
    job["spec"]["template"]["spec"]["containers"][0]["resources"]["requests"]["memory"] = "1M"
    return job


@contextmanager
def default_rate(bed: Bed, outage_s: int = OUTAGE_S) -> Iterator[None]:
    bed.plane.manager.kill()
    bed.plane.start_manager(rate=())
    bed.qps, bed.outage_s = None, outage_s
    bed.restart_copies()
    yield
    bed.plane.manager.kill()
    bed.plane.start_manager()
    bed.qps, bed.outage_s = QPS, OUTAGE_S
    bed.restart_copies()


def stop_within_their_leases(bed: Bed, jobs: list[Json]) -> None:
    """With every copy down."""
    for copy in bed.copies:
        copy.stop()
    runs = [run for job in jobs for run in bed.kubelets.of(job)]
    expect(lambda: all(run.query in bed.releases_seen for run in runs), "end of the leases", 3 * PATIENCE_S)
    late = [run for run in runs if run.end > bed.releases_seen[run.query]]
    assert not late, f"{len(late)} of {len(runs)} pods outlived their leases"
    for copy in bed.copies:
        copy.wanted = True


def a_wide_job_stops_in_time_at_the_default_rate(bed: Bed) -> None:
    with default_rate(bed):
        job = bed.create(wide("wide", 256, 0.25, at="fra"), 0, 256)
        bed.started(job, 256)
        stop_within_their_leases(bed, [job])


def many_jobs_stop_in_time_at_the_default_rate(bed: Bed) -> None:
    """A new leader renews all their leases at once, so they end at once."""
    with default_rate(bed, 100):
        jobs = [bed.create(wide(f"narrow-{number}", 10, 0.25, at="iad"), 0, 10) for number in range(20)]
        for job in jobs:
            bed.started(job, 10)
        bed.restart_copies()
        until(lambda: False, 5)
        stop_within_their_leases(bed, jobs)


def a_preempted_job_is_stopped_without_the_controller_manager(bed: Bed) -> None:
    job = wide("yielding", 8, 4, at="sin", preemptible="true")
    job["spec"]["backoffLimit"] = 0
    job = bed.create(job, 0, FOREVER)
    bed.started(job, 8)
    runs = bed.kubelets.of(job)
    bed.plane.manager.send_signal(signal.SIGSTOP)
    take_cores(bed, "urgent-at-sin@sin", "sin")
    expect(lambda: all(run.outcome == "stopped" for run in runs), "stop of the pods")
    bed.plane.manager.send_signal(signal.SIGCONT)
    bed.post("urgent-at-sin@sin", "complete")
    bed.started(job, 9)  # The stopped pods did not count as failures.
    bed.delete(job)
    bed.gone(job)


def take_cores(bed: Bed, query: str, site: str) -> None:
    work = {"sites": [site], "allowed_sites": [site], "gb": 0, "cores": WHOLE_SITE}
    body = {"duration_s": 600, "lease_s": 600, "value": 1e9, "max_wait_s": 60, "tenant": "ml", "inputs": [work]}
    expect(lambda: bed.call("PUT", f"/v1/queries/{query}", body)[0] == 200, "decision")
    assert bed.get(f"/v1/queries/{query}")["may_run"]


def a_preempted_job_keeps_its_lease_while_the_api_server_is_away(bed: Bed) -> None:
    job = bed.create(manifest("preempted-unseen", 32, FOREVER, at="fra", preemptible="true"), 1, FOREVER)
    run = bed.started(job)
    bed.plane.api_server.kill()
    take_cores(bed, "urgent-at-fra@fra", "fra")
    assert not until(lambda: run.query in bed.releases_seen, 70), "its lease ended"
    # A busy cell counts time slowly, so a lease that nobody renews may not have ended yet.
    assert bed.get(f"/v1/queries/{run.query}?peek=true")["lease"]["remaining_s"] > 30, "its lease is not renewed"
    bed.post("urgent-at-fra@fra", "complete")
    bed.plane.start_api_server()
    bed.started(job, 2)
    finish_last(bed, job)


def refused(bed: Bed, method: str, path: str, body: Json, words: str, token: str | None = None) -> None:
    status, answer = bed.plane.call(method, path, body, token)
    assert status in (403, 422), f"{method} {path} {body}: {status} {answer}"
    assert words in answer["message"], answer


def a_deletion_cannot_outlast_the_lease_or_cut_it_short(bed: Bed) -> None:
    job = bed.create(behaving(manifest("lingering", 8, FOREVER), stop_s=FOREVER), 1, 2)
    run = bed.started(job)
    pod = bed.kubelets.pods[run.pod]
    refused(bed, "DELETE", path_of_pod(pod), {"gracePeriodSeconds": 3600}, "no longer to stop")
    # Like a tenant, the controller may delete pods, and may not report on them.
    refused(bed, "DELETE", path_of_pod(pod), {"gracePeriodSeconds": 0}, "forced deletion", bed.deployment.token)
    eviction = {"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": pod["metadata"]["name"]}}
    bed.plane.sure("POST", f"{path_of_pod(pod)}/eviction", eviction | {"deleteOptions": {"gracePeriodSeconds": 3600}})
    expect(lambda: run.outcome == "stopped", "stop of the evicted pod")
    bed.kubelets.finish(bed.started(job, 2))
    bed.completes(job)


def a_tenant_cannot_evict_with_no_grace(bed: Bed) -> None:
    job = bed.create(behaving(manifest("evictable", 8, FOREVER), stop_s=FOREVER), 1, 2)
    pod = bed.kubelets.pods[bed.started(job).pod]
    path = f"{path_of_pod(pod)}/eviction"
    eviction = {"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": pod["metadata"]["name"]}}
    forced = eviction | {"deleteOptions": {"gracePeriodSeconds": 0}}
    tenant = token_that_evicts(bed, pod["metadata"]["namespace"], "tenant", "get")
    refused(bed, "POST", path, forced, "forced eviction", tenant)
    autoscaler = token_that_evicts(bed, pod["metadata"]["namespace"], "autoscaler", "update")
    for body, token in ((forced, autoscaler), (eviction, tenant)):
        assert bed.plane.call("POST", f"{path}?dryRun=All", body, token)[0] == 201
    assert bed.plane.call("POST", path, eviction | {"deleteOptions": {"gracePeriodSeconds": 1}}, tenant)[0] == 201
    bed.kubelets.finish(bed.started(job, 2))
    bed.completes(job)


def token_that_evicts(bed: Bed, namespace: str, name: str, right_to_nodes: str) -> str:
    """The token of a new account. It returns once the API server knows of the account's rights."""
    rbac, named = "/apis/rbac.authorization.k8s.io/v1", {"metadata": {"name": f"evicting-{name}"}}
    accounts = f"/api/v1/namespaces/{namespace}/serviceaccounts"
    rules = [
        {"apiGroups": [""], "resources": ["pods/eviction"], "verbs": ["create"]},
        {"apiGroups": [""], "resources": ["pods"], "verbs": ["list"]},
        {"apiGroups": [""], "resources": ["nodes"], "verbs": [right_to_nodes]},
    ]
    binding = {
        "subjects": [{"kind": "ServiceAccount", "namespace": namespace, **named["metadata"]}],
        "roleRef": {"kind": "ClusterRole", **named["metadata"]},
    }
    bed.plane.sure("POST", accounts, named)
    bed.plane.sure("POST", f"{rbac}/clusterroles", named | {"rules": rules})
    bed.plane.sure("POST", f"{rbac}/clusterrolebindings", named | binding)
    token: str = bed.plane.sure("POST", f"{accounts}/evicting-{name}/token", {"spec": {}})["status"]["token"]
    expect(lambda: bed.plane.call("GET", "/api/v1/pods?limit=1", None, token)[0] == 200, "rights of the account")
    return token


def a_deleted_job_keeps_its_finalizer_and_its_pods(bed: Bed) -> None:
    job = bed.create(behaving(manifest("guarded-to-the-end", 8, FOREVER), stop_s=FOREVER, stuck=""), 1)
    run = bed.started(job)
    orphaned = {"metadata": {"ownerReferences": None}}
    refused(bed, "PATCH", path_of_pod(bed.kubelets.pods[run.pod]), orphaned, "keep their owner")
    bed.delete(job, "Orphan")
    for metadata in ({"finalizers": None}, {"labels": None}):
        refused(bed, "PATCH", path_of(job), {"metadata": metadata}, "An admitted Job cannot")
    bed.kubelets.finish(run)
    bed.gone(job)


def pods_whose_job_vanished_with_no_leader_are_stopped(bed: Bed) -> None:
    bed.add_namespace("unguarded", enforced=False)
    job = bed.create(manifest("vanishing", 8, FOREVER, tenant="unguarded"), 0, 1)
    run = bed.started(job)
    for copy in bed.copies:
        copy.stop()
    bed.plane.sure("PATCH", path_of(job), {"metadata": {"finalizers": None}})
    bed.delete(job, "Orphan")
    bed.gone(job)
    for copy in bed.copies:
        copy.wanted = True
    expect(lambda: run.outcome == "stopped", "stop of the orphan")


def a_tenants_token_cannot_free_its_jobs_room(bed: Bed) -> None:
    job = bed.create(manifest("held", 8, FOREVER))
    run = bed.started(job)
    own = {"Authorization": f"Bearer {bed.tenants_token}"}
    url = f"{bed.url(bed.named(role='agent')[0])}/v1/queries/{run.query}"
    assert http("GET", url, headers=own, tls=bed.tls)[0] == 200
    status, answer = http("POST", f"{url}/complete", {"holder": "kubernetes"}, headers=own, tls=bed.tls)
    assert status == 403, answer
    bed.kubelets.finish(run)
    bed.completes(job)


def cancel(bed: Bed, run: Run) -> None:
    bed.cancelled_by_hand.add(run.query)
    bed.post(run.query, "cancel")


def a_stopped_work_queue_fails_once_a_pod_has_succeeded(bed: Bed) -> None:
    job = manifest("queue", run_s=FOREVER)
    job["spec"] |= {"parallelism": 3, "backoffLimit": 0}
    job = bed.create(job, 1, 6)
    cancel(bed, bed.started(job, 3))
    bed.told(job, "Stopped", "queued again")
    last = bed.started(job, 6)
    bed.kubelets.finish(bed.started(job, 4))
    cancel(bed, last)
    bed.told(job, "Stopped", "It fails")
    expect(lambda: bed.conditions(job).keys() & {"Failed", "Complete"}, "end")
    assert "Complete" not in bed.conditions(job)


def a_leader_that_comes_back_stops_nothing(bed: Bed) -> None:
    jobs = [bed.create(manifest(f"sound-{number}", 1, FOREVER)) for number in range(20)]
    runs = [bed.started(job) for job in jobs]
    frozen = bed.leading_copy().process
    frozen.send_signal(signal.SIGSTOP)
    time.sleep(65)  # Longer than a lease.
    frozen.send_signal(signal.SIGCONT)
    expect(lambda: frozen.poll() is not None, "exit of the old leader")
    for job, run in zip(jobs, runs, strict=True):
        assert not bed.plane.sure("GET", path_of(job))["spec"]["suspend"], bed.events(job)
        bed.kubelets.finish(run)
    for job in jobs:
        bed.completes(job)


def a_revoked_node_gets_no_token(bed: Bed) -> None:
    def revoke(nodes: list[str]) -> None:
        listed = {"sha256": [], "valid_from_before": dict.fromkeys(nodes, int(time.time()))}
        (bed.kit / "revoked.json").write_text(json.dumps(listed))
        bed.apply_trust()
        bed.deployment.refresh()

    leader = bed.leading_copy()
    failures = leader.metric("failures_total")
    revoke(bed.named(role="agent"))
    expect(lambda: leader.metric("failures_total") > failures, "refusal")
    logs = bed.folder / f"{leader.name}.log"
    expect(lambda: "revoked" in logs.read_text(), "word of the revocation")
    revoke([])
    bed.restart_copies()
    bed.completes(bed.create(manifest("trusted-again")))


SHORT = (
    a_deletion_cannot_outlast_the_lease_or_cut_it_short,
    a_tenant_cannot_evict_with_no_grace,
    a_deleted_job_keeps_its_finalizer_and_its_pods,
    a_tenants_token_cannot_free_its_jobs_room,
)
ALL = (
    *SHORT,
    a_stopped_work_queue_fails_once_a_pod_has_succeeded,
    a_preempted_job_is_stopped_without_the_controller_manager,
    pods_whose_job_vanished_with_no_leader_are_stopped,
    a_revoked_node_gets_no_token,
    a_leader_that_comes_back_stops_nothing,
    a_preempted_job_keeps_its_lease_while_the_api_server_is_away,
    a_wide_job_stops_in_time_at_the_default_rate,
    many_jobs_stop_in_time_at_the_default_rate,
)
