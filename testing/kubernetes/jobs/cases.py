"""Single Jobs in awkward situations. Each case leaves the sites empty, and the checker judges all that they ran."""

import json
import math
import re
import signal
import time

from bed import FOREVER, OUTAGE_S, PATIENCE_S, Bed, expect, manifest, path_of
from checker import Run
from crowd import kill_the_controller
from kubelets import path_of as path_of_pod
from rig.api import Json
from rig.verdict import ROOT, until

WHOLE_SITE = 64


def behaving(job: Json, **notes: object) -> Json:
    annotations = job["spec"]["template"]["metadata"]["annotations"]
    annotations |= {f"trial/{name.replace('_', '-')}": str(value) for name, value in notes.items()}
    return job


def annotate(bed: Bed, job: Json, name: str, value: str | None) -> None:
    bed.plane.sure("PATCH", path_of(job), {"metadata": {"annotations": {f"tollgate.dev/{name}": value}}})


def the_line_empties(bed: Bed) -> None:
    """Only a query of the crowd may stay, whose copies were killed. Nobody may ask for it, so that it gets no room."""

    def is_excused(row: Json) -> bool:
        return row.get("reason") == "not_asked" and any(uid in row["id"] for uid in bed.crowd_uids)

    def left() -> list[object]:
        rows, silent = bed.line()
        return [*(row for row in rows if not is_excused(row)), *silent]

    assert until(lambda: not left(), PATIENCE_S), f"still in the line, or silent: {left()}"


def the_manuals_job_runs(bed: Bed) -> None:
    example = re.findall(r"```yaml\n(.*?)```", (ROOT / "docs/kubernetes.md").read_text(), re.S)[0]
    applied = bed.plane.kubectl("create", "--dry-run=client", "--output=json", "-f", bed.save("job.yaml", example))
    job = json.loads(applied.stdout)
    job["spec"]["template"]["metadata"] = {"annotations": {"trial/run-s": "0.2"}}
    job = bed.create(job, job["spec"]["completions"])
    pod = bed.kubelets.pods[bed.completes(job)[0].pod]
    notes = pod["metadata"]["annotations"]
    assert pod["spec"]["nodeSelector"] == {"tollgate.dev/site": "fra"}, pod
    assert notes["tollgate.dev/relay"] == "https://fra-relay.example:7400", notes
    assert json.loads(notes["tollgate.dev/placement"])["parts"][0]["site"] == "fra", notes
    bed.told(job, "Admitted", notes["tollgate.dev/query-id"])


def bad_jobs_are_told_why_and_stop_no_other(bed: Bed) -> None:
    bad = {
        "tollgate.dev/value: is not a number": {"value": "high"},
        "tollgate.dev/inputs": {"inputs": "[{sites: [fra], gb: "},
        "tollgate.dev/inputs[0].gb": {"inputs": "[{sites: [fra], gb: -1}]"},
        "atlantis": {"inputs": "[{sites: [atlantis], gb: 1}]"},
        "'fra iad' is not a site": {"inputs": "[{sites: [fra iad], gb: 1}]"},
        "tenant is its namespace": {"tenant_": "ml"},
        "tollgate.dev/finish-within-s": {"finish_within_s": 1},
    }
    jobs = {}
    for number, (words, notes) in enumerate(bad.items()):
        job = manifest(f"bad-{number}")
        job["metadata"]["annotations"] |= {
            f"tollgate.dev/{name.strip('_').replace('_', '-')}": str(value) for name, value in notes.items()
        }
        jobs[words] = bed.create(job, successes=int(number == 0))
    huge = bed.create(manifest("huge", cores=WHOLE_SITE + 1), 0)
    bed.completes(bed.create(manifest("sound")))
    for words, job in jobs.items():
        bed.told(job, "Invalid", words)
    bed.told(huge, "Refused", "never_fits")
    leader = bed.leading_copy()
    expect(lambda: leader.metric('jobs{phase="invalid"}') == len(bad), "count of the invalid Jobs")
    mended, *others = jobs.values()
    annotate(bed, mended, "value", "1000")
    bed.completes(mended)
    for job in (huge, *others):
        bed.delete(job)


def the_policy_and_the_rights_hold(bed: Bed) -> None:
    def refused(method: str, path: str, body: Json | None, words: str, token: str | None = None) -> None:
        status, answer = bed.plane.call(method, path, body, token)
        assert status in (403, 422), f"{method} {path} {body}: {status} {answer}"
        assert words in answer["message"], answer

    jobs = "/apis/batch/v1/namespaces/etl/jobs"
    eager, unlabelled = manifest("eager"), manifest("unlabelled")
    eager["spec"]["suspend"] = False
    del unlabelled["metadata"]["labels"]
    refused("POST", jobs, eager, "needs spec.suspend")
    refused("POST", jobs, unlabelled, "needs spec.suspend")

    waiting = bed.create(manifest("too-large", cores=WHOLE_SITE + 1), 0)
    refused("PATCH", path_of(waiting), {"spec": {"suspend": False}}, "Only Tollgate resumes")
    refused("PATCH", path_of(waiting), {"metadata": {"annotations": {"tollgate.dev/state": "{}"}}}, "belongs to")
    running = bed.create(manifest("guarded", run_s=FOREVER))
    pod = bed.kubelets.pods[bed.started(running).pod]
    for spec in ({"parallelism": 2}, {"activeDeadlineSeconds": None}, {"suspend": True}):
        refused("PATCH", path_of(running), {"spec": spec}, "An admitted Job cannot")
    for metadata in ({"finalizers": []}, {"labels": {"tollgate.dev/managed": None}}):
        refused("PATCH", path_of(running), {"metadata": metadata}, "An admitted Job cannot")
    refused("PATCH", path_of_pod(pod), {"metadata": {"labels": {"tollgate.dev/job-uid": None}}}, "keep their labels")
    containers = pod["spec"]["containers"]
    larger = [containers[0] | {"resources": {"requests": {"cpu": "9", "memory": "1G"}}}]
    refused("PATCH", f"{path_of_pod(pod)}/resize", {"spec": {"containers": larger}}, "cannot be resized")

    spec = {"containers": [{"name": "work", "image": "none"}], "schedulingGates": [{"name": "tollgate.dev/admitted"}]}
    gated, others = (
        bed.plane.sure("POST", "/api/v1/namespaces/etl/pods", {"metadata": metadata, "spec": spec})
        for metadata in ({"name": "gated", "labels": {"tollgate.dev/job-uid": "none"}}, {"name": "others"})
    )
    refused("PATCH", path_of_pod(gated), {"spec": {"schedulingGates": []}}, "removes the gate")

    token = bed.deployment.token
    refused("DELETE", path_of_pod(others), None, "only the pods of admitted Jobs", token)
    swapped = {"spec": {"containers": [containers[0] | {"image": "other"}]}}
    refused("PATCH", path_of_pod(pod), swapped, "what a pod runs", token)
    for method, path in (("GET", "/api/v1/secrets"), ("DELETE", path_of(running)), ("POST", jobs)):
        refused(method, path, None, "forbidden", token)
    bed.kubelets.finish(bed.started(running))
    bed.delete(waiting)


def waiting_jobs_say_why_and_can_be_edited_or_deleted(bed: Bed) -> None:
    blocker = bed.create(manifest("blocker", 60, FOREVER, at="fra"))
    bed.started(blocker)
    edited = bed.create(manifest("edited", 8, inputs="[{sites: [fra], gb: 1, allowed_sites: [fra]}]"))
    deleted = bed.create(manifest("deleted", 8, at="fra"), 0)
    bed.told(edited, "Waiting", "no_capacity: it waits for fra")
    bed.told(deleted, "Waiting")
    described = bed.plane.kubectl("describe", "job", "edited", "--namespace=etl").stdout
    assert "it waits for fra" in described, described
    bed.delete(deleted)
    annotate(bed, edited, "inputs", "[{sites: [fra], gb: 1}]")
    assert bed.completes(edited)[0].site != "fra"
    the_line_empties(bed)
    bed.kubelets.finish(bed.started(blocker))


def a_deleted_job_keeps_its_room_until_its_pods_have_gone(bed: Bed) -> None:
    """Its successor has its name, and needs the same room."""
    for propagation in ("Background", "Orphan"):
        job = behaving(manifest("same", WHOLE_SITE, FOREVER, at="iad"), stop_s=3, stuck="")
        slow = bed.create(job, 0, 1)
        run = bed.started(slow)
        behind = bed.create(manifest(f"behind-{propagation.lower()}", WHOLE_SITE, at="iad"))
        bed.delete(slow, propagation)
        bed.gone(slow)
        assert run.outcome == "stopped", run
        assert bed.completes(behind)[0].start > run.end


def failed_pods_are_retried_under_the_same_lease(bed: Bed) -> None:
    job = behaving(manifest("flaky", 4), fails=1)
    job["spec"]["activeDeadlineSeconds"] = 1000
    first, second = bed.completes(bed.create(job, 1, 2))
    assert (first.outcome, first.query) == ("failed", second.query), (first, second)


def a_pod_that_outgrows_its_template_is_admitted_anew(bed: Bed) -> None:
    bed.add_namespace("limited")
    limits = {"limits": [{"type": "Container", "defaultRequest": {"memory": "100G"}}]}
    bed.plane.sure("POST", "/api/v1/namespaces/limited/limitranges", {"metadata": {"name": "all"}, "spec": limits})
    job = manifest("grown", tenant="limited")
    del job["spec"]["template"]["spec"]["containers"][0]["resources"]["requests"]["memory"]
    job = bed.create(job)
    assert bed.completes(job)[0].needs["memory_gb"] == 100
    bed.told(job, "Stopped", "larger than its template")


def a_preempted_job_moves_to_another_site(bed: Bed) -> None:
    job = manifest("spare", 32, FOREVER, preemptible="true", inputs="[{sites: [fra], gb: 1}]")
    job["spec"]["backoffLimit"] = 0
    job["spec"]["template"]["spec"]["terminationGracePeriodSeconds"] = 600
    job = bed.create(behaving(job, stop_s=FOREVER), 1, math.inf)
    assert bed.started(job).site == "fra"
    urgent = bed.create(manifest("urgent", WHOLE_SITE, FOREVER, at="fra"))
    bed.told(job, "Stopped", "preempted")
    expect(lambda: [run for run in bed.kubelets.of(job) if run.site != "fra"], "pod at another site")
    bed.kubelets.finish(bed.started(urgent))
    finish_last(bed, job)


def finish_last(bed: Bed, job: Json) -> None:
    """A busy machine can cost preemptible work its spare again."""

    def finished() -> bool:
        for run in bed.kubelets.of(job):
            if run.outcome == "running" and "deletionTimestamp" not in bed.kubelets.pods[run.pod]["metadata"]:
                bed.kubelets.finish(run)
        return "Complete" in bed.conditions(job)

    expect(finished, f"completion of {path_of(job)}")


def with_every_copy_down_kubernetes_stops_the_pods_in_time(bed: Bed) -> None:
    running = bed.create(behaving(manifest("outlasting", WHOLE_SITE, FOREVER, at="sin"), stop_s=FOREVER), 0, 1)
    brief = bed.create(manifest("brief", 1, FOREVER, at="fra"))
    deleted = bed.create(manifest("deleted-meanwhile", 1, FOREVER, at="iad"), 0, 1)
    run = bed.started(running)
    bed.started(brief)
    bed.started(deleted)
    for copy in bed.copies:
        copy.stop()
    down = time.time()
    later = bed.create(manifest("later", WHOLE_SITE, at="sin"))
    bed.kubelets.finish(bed.started(brief))
    bed.delete(deleted)
    expect(lambda: bed.started(deleted).outcome == "stopped", "stop of the deleted Job")
    expect(lambda: run.outcome == "stopped", "stop by the deadline")
    assert run.end - down > OUTAGE_S, f"it was stopped after {run.end - down} s"
    assert not bed.kubelets.of(later)
    for copy in bed.copies:
        copy.wanted = True
    assert expect(lambda: bed.conditions(running).get("Failed"), "failure") == "DeadlineExceeded"
    bed.completes(later)
    bed.gone(deleted)
    bed.told(running, "Stopped", "not extended in time")


def a_cancelled_query_is_queued_again(bed: Bed) -> None:
    job = bed.create(behaving(manifest("cancelled", WHOLE_SITE, FOREVER, at="fra"), stop_s=2), 1, 2)
    first = bed.started(job)
    behind = bed.create(manifest("after-cancel", WHOLE_SITE, at="fra"))
    bed.cancelled_by_hand.add(first.query)
    bed.post(first.query, "cancel")
    bed.told(job, "Stopped", "cancelled")
    bed.kubelets.finish(bed.started(job, 2))
    bed.completes(job)
    bed.completes(behind)


def a_job_whose_cell_is_lost_is_suspended_in_time_and_moves(bed: Bed) -> None:
    job = manifest("stranded", 8, FOREVER, inputs="[{sites: [sin, iad], gb: 1}]")
    job["spec"]["backoffLimit"] = 0
    job = bed.create(behaving(job, stop_s=FOREVER), 1, 2)
    first = bed.started(job)
    cell = bed.get(f"/v1/home?site={first.query.partition('@')[2]}")["cell"]
    replicas = bed.named(role="replica", cell=cell)
    bed.send(signal.SIGSTOP, *replicas)
    frozen = time.time()
    bed.leading_copy().process.kill()
    bed.told(job, "Stopped", "could not be renewed")
    second = bed.started(job, 2)
    assert frozen + OUTAGE_S < first.end < frozen + 60, f"it was stopped after {first.end - frozen} s"
    bed.send(signal.SIGCONT, *replicas)
    bed.kubelets.finish(second)
    bed.completes(job)


def a_job_ends_while_its_cell_is_silent(bed: Bed) -> None:
    """After 25 to 30 s of silence, the cell may date the release before the pod's end."""
    job = bed.create(manifest("unheard", 8, FOREVER, at="sin"))
    run = bed.started(job)
    replicas = bed.named(role="replica", cell="ap")
    assert bed.get(f"/v1/queries/{run.query}")["may_run"], "its lease ended before the silence"
    bed.send(signal.SIGSTOP, *replicas)
    bed.ended_in_silence.add(run.query)
    until(lambda: False, 26)
    bed.kubelets.finish(run)
    bed.completes(job)
    bed.send(signal.SIGCONT, *replicas)
    assert expect(lambda: bed.leases()[run.query].cause, "release") == "completed"


def the_leader_stays_while_the_api_server_is_away(bed: Bed) -> None:
    job = bed.create(manifest("unwatched", 8, FOREVER))
    run = bed.started(job)
    leader = bed.leading_copy()
    process, failures = leader.process, leader.metric("failures_total")
    bed.plane.api_server.kill()
    until(lambda: False, 12)  # Longer than the election's term.
    assert leader.metric("failures_total") > failures
    assert process.poll() is None
    bed.plane.start_api_server()
    bed.kubelets.finish(run)
    bed.completes(job)
    bed.completes(bed.create(manifest("after-the-outage")))


def lose_the_api_server_for_longer_than_a_lease(bed: Bed, run: Run) -> None:
    bed.plane.api_server.kill()
    assert not until(lambda: not bed.get(f"/v1/queries/{run.query}")["may_run"], 70), "its lease ended"
    assert run.outcome == "running"
    bed.plane.start_api_server()


def a_job_outlasts_a_long_loss_of_the_control_plane(bed: Bed) -> None:
    """A controller manager that holds elections exits with the API server, and is back some time after it."""
    job = bed.create(manifest("rescued", 8, FOREVER))
    run = bed.started(job)
    bed.plane.manager.kill()
    deadline_s = bed.plane.sure("GET", path_of(job))["spec"]["activeDeadlineSeconds"]
    lose_the_api_server_for_longer_than_a_lease(bed, run)
    expect(lambda: bed.plane.sure("GET", path_of(job))["spec"]["activeDeadlineSeconds"] > deadline_s + 40, "extension")
    bed.plane.start_manager()
    bed.completes(bed.create(manifest("after-the-rescue")))
    bed.kubelets.finish(run)
    bed.completes(job)


def a_lease_outlasts_a_long_loss_of_the_api_server(bed: Bed) -> None:
    """The controller manager lives on, and sees the deadline pass. It deletes the pod as soon as it can.

    If the controller's extension then comes before its verdict, it retries that pod instead of failing the Job.
    """
    job = bed.create(manifest("unstoppable", 8, FOREVER), 0, 2)
    run = bed.started(job)
    lose_the_api_server_for_longer_than_a_lease(bed, run)
    bed.completes(bed.create(manifest("after-the-long-outage")))
    bed.delete(job)
    bed.gone(job)
    for retry in bed.kubelets.of(job)[1:]:
        assert (run.outcome, run.query) == ("stopped", retry.query), (run, retry)
        assert run.end < retry.start, (run, retry)


def edits_that_no_policy_stops_keep_the_promises(bed: Bed) -> None:
    bed.add_namespace("lax", enforced=False)
    edits = {
        "suspended": {"spec": {"suspend": True}},
        "forgetful": {"metadata": {"annotations": {"tollgate.dev/state": None}}},
    }
    for name, edit in edits.items():
        job = bed.create(behaving(manifest(name, 8, FOREVER, tenant="lax"), stop_s=1), 1, 2)
        bed.started(job)
        bed.plane.sure("PATCH", path_of(job), edit)
        bed.kubelets.finish(bed.started(job, 2))
        bed.completes(job)

    job = manifest("widened", 8, 2, tenant="lax")
    job["spec"] |= {"parallelism": 1, "completions": 4}
    job = bed.create(job, 4)
    bed.started(job)
    bed.plane.sure("PATCH", path_of(job), {"spec": {"parallelism": 4}})
    bed.completes(job)

    job = bed.create(behaving(manifest("unlabelled", 8, FOREVER, tenant="lax"), stop_s=1), 0, 1)
    bed.started(job)
    bed.plane.sure("PATCH", path_of(job), {"metadata": {"labels": None}})
    expect(lambda: "finalizers" not in bed.plane.sure("GET", path_of(job))["metadata"], "release")

    job = bed.create(behaving(manifest("forced", 8, FOREVER, tenant="lax"), stop_s=1), 0, 1)
    run = bed.started(job)
    bed.plane.sure("PATCH", path_of(job), {"metadata": {"finalizers": None}})
    bed.delete(job, "Orphan")
    expect(lambda: run.outcome == "stopped", "stop of the orphan")


def a_jobs_own_deadline_holds(bed: Bed) -> None:
    job = manifest("hurried", 1, FOREVER)
    job["spec"]["activeDeadlineSeconds"] = 4
    job = bed.create(job, 0, 1)
    assert expect(lambda: bed.conditions(job).get("Failed"), "failure", OUTAGE_S) == "DeadlineExceeded"


def a_job_that_would_be_late_is_not_started(bed: Bed) -> None:
    blocker = bed.create(manifest("in-the-way", WHOLE_SITE, FOREVER, at="fra"))
    bed.started(blocker)
    late = bed.create(manifest("late", at="fra", duration_s=2, finish_within_s=5), 0)
    bed.completes(bed.create(manifest("timely", duration_s=2, finish_within_s=600)))
    bed.told(late, "Invalid", "can no longer be met")
    bed.delete(late)
    bed.kubelets.finish(bed.started(blocker))
    bed.completes(blocker)


def a_namespace_has_its_tenants_limits(bed: Bed) -> None:
    for tenant in ("brief", "timed", "single"):
        bed.add_namespace(tenant)
    for tenant, words in (("brief", "max_lease_s"), ("timed", "max_run_s")):
        job = bed.create(manifest("limited", tenant=tenant), 0)
        bed.told(job, "", words)
        bed.delete(job)
    first = bed.create(manifest("first", run_s=FOREVER, tenant="single"))
    run = bed.started(first)
    second = bed.create(manifest("second", tenant="single"))
    bed.told(second, "Waiting", "over_quota")
    bed.kubelets.finish(run)
    assert bed.completes(second)[0].start > run.end


def a_job_fails_at_its_tenants_max_run(bed: Bed) -> None:
    bed.add_namespace("capped")
    within = bed.create(manifest("within", run_s=4, tenant="capped"))
    beyond = bed.create(behaving(manifest("beyond", run_s=FOREVER, tenant="capped"), stop_s=FOREVER), 0, 1)
    bed.completes(within)
    bed.told(beyond, "Stopped", "max_run_s")
    assert expect(lambda: bed.conditions(beyond).get("Failed"), "failure") == "DeadlineExceeded"


def preemptible_work_is_taken_over(bed: Bed) -> None:
    job = bed.create(manifest("spare-too", 8, FOREVER, preemptible="true"))
    run = bed.started(job)
    kill_the_controller(bed)
    assert not until(lambda: run.outcome != "running", 5), "it was stopped by the change of leader"
    bed.kubelets.finish(run)
    bed.completes(job)


def a_change_of_the_outage_restarts_nothing(bed: Bed) -> None:
    job = bed.create(manifest("older", 8, FOREVER))
    run = bed.started(job)
    for outage_s in (100 * OUTAGE_S, OUTAGE_S):
        bed.outage_s = outage_s
        bed.restart_copies()
        assert not until(lambda: run.outcome != "running", 5), f"it was stopped with --outage={bed.outage_s}"
    bed.kubelets.finish(run)
    bed.completes(job)


def a_job_that_waits_in_a_lost_cell_asks_another(bed: Bed) -> None:
    blocker = bed.create(manifest("at-fra", WHOLE_SITE, FOREVER, at="fra"))
    bed.started(blocker)
    job = bed.create(manifest("homeless", at="fra", inputs="[{sites: [sin], gb: 0}, {sites: [fra], gb: 0}]"), 0)
    bed.told(job, "Waiting", "no_capacity")
    replicas = bed.named(role="replica", cell="ap")
    bed.send(signal.SIGSTOP, *replicas)
    expect(lambda: any(job["metadata"]["uid"] in row["id"] for row in bed.line()[0]), "query elsewhere")
    bed.send(signal.SIGCONT, *replicas)
    bed.delete(job)
    the_line_empties(bed)
    bed.kubelets.finish(bed.started(blocker))


def a_refused_token_costs_only_time(bed: Bed) -> None:
    file = bed.deployment.root / "etc/tollgate/token"
    token = file.read_text()
    lasting = bed.create(manifest("lasting", 8, FOREVER, at="iad"))
    ending = bed.create(manifest("ending", WHOLE_SITE, FOREVER, at="fra"))
    kept, ended = bed.started(lasting), bed.started(ending)
    leader = bed.leading_copy()
    failures = leader.metric("failures_total")
    bed.save("draft", "unknown").rename(file)
    expect(lambda: leader.metric("failures_total") > failures, "refusal")
    behind = bed.create(manifest("behind-the-refusal", WHOLE_SITE, at="fra"))
    bed.kubelets.finish(ended)
    expect(lambda: "finalizers" not in bed.plane.sure("GET", path_of(ending))["metadata"], "try to release")
    until(lambda: False, 20)  # A renewal falls due.
    bed.save("draft", token).rename(file)
    bed.completes(behind)
    assert (cause := bed.leases()[ended.query].cause) == "completed", f"its lease ended as {cause}"
    bed.told(behind, "Waiting", "refuses the controller's token")
    bed.kubelets.finish(kept)
    bed.completes(lasting)


def a_job_that_is_deleted_before_it_starts_gives_its_room_back(bed: Bed) -> None:
    """The controller may not resume the Job, and its token is refused when it first tries to release the room."""
    role = "/apis/rbac.authorization.k8s.io/v1/clusterroles/tollgate-controller"
    rules = bed.plane.sure("GET", role)["rules"]
    fewer = [rule | {"verbs": ["get", "list", "watch"]} if "jobs" in rule["resources"] else rule for rule in rules]
    bed.plane.sure("PATCH", role, {"rules": fewer})
    job = manifest("unstarted", 8, at="fra")
    expect(lambda: bed.plane.call("PATCH", path_of(job), {}, bed.deployment.token)[0] == 403, "loss of the right")
    job["spec"]["template"]["spec"]["terminationGracePeriodSeconds"] = 30  # Its lease lasts 102 s.
    job = bed.create(job, 0)
    bed.told(job, "Refused", "refused to resume")
    (query,) = (query for query in bed.leases() if job["metadata"]["uid"] in query)

    def token_is_refused() -> bool:
        probe = bed.create(manifest("probe", WHOLE_SITE + 1), 0)
        events = expect(lambda: [one for one in bed.events(probe) if one.startswith(("Refused", "Waiting"))], "answer")
        bed.delete(probe)
        bed.gone(probe)
        return any("refuses the controller's token" in event for event in events)

    file = bed.deployment.root / "etc/tollgate/token"
    token = file.read_text()
    bed.save("draft", "unknown").rename(file)
    expect(token_is_refused, "refusal")
    leader = bed.leading_copy()
    expect(lambda: leader.metric('jobs{phase="refused"}') == 1, "count of the refused Job")
    bed.delete(job)
    expect(lambda: leader.metric('jobs{phase="refused"}') == 0, "try to release")
    assert token_is_refused()
    assert not bed.leases()[query].cause, "its lease ended while the token was refused"
    bed.save("draft", token).rename(file)
    bed.plane.sure("PATCH", role, {"rules": rules})
    cause = expect(lambda: bed.leases()[query].cause, "release")
    assert cause == "cancelled", f"its lease ended as {cause}"


SHORT = (
    the_manuals_job_runs,
    bad_jobs_are_told_why_and_stop_no_other,
    the_policy_and_the_rights_hold,
    waiting_jobs_say_why_and_can_be_edited_or_deleted,
    a_deleted_job_keeps_its_room_until_its_pods_have_gone,
    a_pod_that_outgrows_its_template_is_admitted_anew,
    a_preempted_job_moves_to_another_site,
    with_every_copy_down_kubernetes_stops_the_pods_in_time,
)
ALL = (
    *SHORT,
    failed_pods_are_retried_under_the_same_lease,
    a_jobs_own_deadline_holds,
    a_job_that_would_be_late_is_not_started,
    a_namespace_has_its_tenants_limits,
    a_job_fails_at_its_tenants_max_run,
    preemptible_work_is_taken_over,
    a_change_of_the_outage_restarts_nothing,
    a_job_that_waits_in_a_lost_cell_asks_another,
    a_cancelled_query_is_queued_again,
    a_refused_token_costs_only_time,
    a_job_that_is_deleted_before_it_starts_gives_its_room_back,
    a_job_ends_while_its_cell_is_silent,
    edits_that_no_policy_stops_keep_the_promises,
    the_leader_stays_while_the_api_server_is_away,
    a_job_outlasts_a_long_loss_of_the_control_plane,
    a_lease_outlasts_a_long_loss_of_the_api_server,
    a_job_whose_cell_is_lost_is_suspended_in_time_and_moves,
)
