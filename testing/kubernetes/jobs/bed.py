"""Three cells with TLS and tokens, a control plane with nodes far larger than their sites, and the controllers."""

import itertools
import re
import subprocess
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar
from urllib.parse import quote

from checker import Expected, Lease, Record, Run, leases_of
from control_plane import QPS, ControlPlane
from deployment import Deployment
from kubelets import Kubelets
from rig.api import Json, http, mesh
from rig.kit import Kit
from rig.verdict import ROOT, need, until
from rig.workspace import TOLLGATE

T = TypeVar("T")
CELLS = {"fra": "eu", "iad": "us", "sin": "ap"}
CAPACITY = {"cores": 64, "memory_gb": 256, "gpus": 4}
TENANTS = ("etl", "ml")
LIMITED = [
    {"name": "brief", "max_lease_s": 10},
    {"name": "timed", "max_run_s": 5},
    {"name": "capped", "max_run_s": 20},
    {"name": "single", "max_running": 1},
]
FOREVER = 1e6
OUTAGE_S = 30
"""With a grace of 2 s it makes leases of 60 s, the longest that are renewed in groups."""

PATIENCE_S = 120


def expect(check: Callable[[], T], what: str, seconds: float = PATIENCE_S) -> T:
    found = until(check, seconds, 0.1)
    assert found, f"in {seconds} s, no {what}"
    return found


def path_of(job: Json) -> str:
    return f"/apis/batch/v1/namespaces/{job['metadata']['namespace']}/jobs/{job['metadata']['name']}"


def manifest(name: str, cores: float = 1, run_s: float = 0.2, at: str = "", tenant: str = "etl", **notes: Any) -> Json:
    """Further arguments become its annotations. By default no price refuses it."""
    annotations = {"duration_s": 10, "value": 1e9, **notes}
    container = {"name": "work", "image": "none", "resources": {"requests": {"cpu": str(cores), "memory": "1G"}}}
    pod = {"restartPolicy": "Never", "terminationGracePeriodSeconds": 2, "containers": [container]}
    return {
        "apiVersion": "batch/v1",
        "kind": "Job",
        "metadata": {
            "name": name,
            "namespace": tenant,
            "labels": {"tollgate.dev/managed": "true"},
            "annotations": {f"tollgate.dev/{k.replace('_', '-')}": str(v) for k, v in annotations.items()},
        },
        "spec": {
            "suspend": True,
            "template": {
                "metadata": {"annotations": {"trial/run-s": str(run_s)}},
                "spec": pod | ({"nodeSelector": {"tollgate.dev/site": at}} if at else {}),
            },
        },
    }


class Copy:
    """One copy of the controller, which is started again when it ends, as a Deployment's is."""

    def __init__(self, bed: "Bed", name: str, port: int, *options: str) -> None:
        self.bed, self.name, self.port, self.options = bed, name, port, options
        self.wanted = True
        self.lock = threading.Lock()
        self.process = self.spawn()
        bed.callback(self.stop)
        threading.Thread(target=self.supervise, daemon=True).start()

    def spawn(self) -> subprocess.Popen[str]:
        bed = self.bed
        arguments = bed.deployment.arguments(
            url=",".join(bed.url(agent) for agent in bed.named(role="agent")),
            sites=",".join(CELLS),
            metrics=f"127.0.0.1:{self.port}",
            relay="fra=https://fra-relay.example:7400",
            outage=str(bed.outage_s),
            **({"kube-api-qps": str(bed.qps)} if bed.qps else {}),
        )
        return bed.spawn(self.name, TOLLGATE, *arguments, *self.options)

    def supervise(self) -> None:
        while True:
            time.sleep(0.2)
            with self.lock:
                if self.wanted and self.process.poll() is not None:
                    self.process = self.spawn()

    def stop(self) -> None:
        with self.lock:
            self.wanted = False
            self.process.kill()
            self.process.wait()

    def metric(self, name: str) -> float:
        text = str(http("GET", f"http://127.0.0.1:{self.port}/metrics", timeout_s=5)[1])
        found = re.search(rf"^tollgate_kubernetes_{re.escape(name)} (\S+)", text, re.M)
        return float(found[1]) if found else 0


class Bed(Kit):
    def __init__(self, programs: Path) -> None:
        super().__init__()
        self.plane = ControlPlane(self, programs)
        self.outage_s = OUTAGE_S
        self.qps: int | None = QPS
        self.expected: dict[str, Expected] = {}
        self.cancelled_by_hand: set[str] = set()
        self.ended_in_silence: set[str] = set()
        self.crowd_uids: set[str] = set()
        self.releases_seen: dict[str, float] = {}
        self.metrics_ports = itertools.count(self.ports(8))

    def open(self) -> None:
        topology = mesh(CELLS, CAPACITY["cores"], whole_resources=["gpus"], tenants=LIMITED)
        for site in topology["sites"]:
            site["resources"] = {name: CAPACITY[name] for name in ("memory_gb", "gpus")}
        hosts = {site: [f"127.0.0.{number}"] for number, site in enumerate(CELLS, 1)}
        options = ("--cells", 3, "--replicas", 3)
        first = self.configure(topology, hosts, *options)
        grants = ("--name=jobs", "--grant=queries", "--tenant=*")
        self.save("jobs.token", self.tollgate("token", "--file", self.kit / "tokens.json", *grants).stdout)
        grants = ("--name=etl", "--grant=queries", "--tenant=etl")
        self.tenants_token = self.tollgate("token", "--file", self.kit / "tokens.json", *grants).stdout.strip()
        self.take_steps(first)
        self.take_steps(self.configure(topology, hosts, *options))
        self.plane.start()
        self.install()
        need(self.ready(), "the cells")
        for cell in CELLS.values():
            threading.Thread(target=self.watch_releases, args=(cell,), daemon=True).start()
        self.kubelets = Kubelets(self.plane)
        self.copies = [self.new_copy(f"controller-{n}") for n in (1, 2)]
        self.leading_copy()

    def install(self) -> None:
        plane = self.plane
        restricted = {"pod-security.kubernetes.io/warn": "restricted"}
        plane.sure("POST", "/api/v1/namespaces", {"metadata": {"name": "tollgate", "labels": restricted}})
        for tenant in TENANTS:
            self.add_namespace(tenant)
        files = [f"--filename={ROOT}/deploy/kubernetes/{name}.yaml" for name in ("controller", "policy")]
        applied = plane.kubectl("apply", "--warnings-as-errors", *files)
        need(applied.returncode == 0, f"the manifests to be applied: {applied.stderr}")
        token = f"--from-file=token={self.folder}/jobs.token"
        made = plane.kubectl("create", "secret", "generic", "tollgate-controller", "--namespace=tollgate", token)
        need(made.returncode == 0, f"the Secret: {made.stderr}")
        self.apply_trust()
        self.deployment = Deployment(plane, self.folder / "pod")
        room = {"cpu": "1000", "memory": "10000G", "nvidia.com/gpu": "100", "pods": "1000"}
        for site, number in itertools.product(CELLS, (1, 2)):
            metadata = {"name": f"{site}-{number}", "labels": {"tollgate.dev/site": site}}
            plane.sure("POST", "/api/v1/nodes", {"metadata": metadata, "status": {"capacity": room}})

    def apply_trust(self) -> None:
        trust = subprocess.check_output([ROOT / "deploy/kubernetes/trust", self.kit], text=True)
        applied = self.plane.kubectl("apply", "--server-side", "--filename", self.save("trust.json", trust))
        need(applied.returncode == 0, f"the ConfigMap: {applied.stderr}")

    def restart_copies(self) -> None:
        for process in [copy.process for copy in self.copies]:
            process.kill()
            process.wait()
        self.leading_copy()

    def add_namespace(self, name: str, enforced: bool = True) -> None:
        labels = {"tollgate.dev/enforce": "true"} if enforced else {}
        self.plane.sure("POST", "/api/v1/namespaces", {"metadata": {"name": name, "labels": labels}})
        account = f"/api/v1/namespaces/{name}/serviceaccounts/default"
        expect(lambda: self.plane.call("GET", account)[0] == 200, f"account in {name}")

    def new_copy(self, name: str, *options: str) -> Copy:
        return Copy(self, name, next(self.metrics_ports), *options)

    def leading_copy(self, but: Copy | None = None) -> Copy:
        return expect(lambda: [copy for copy in self.copies if copy != but and copy.metric("leader")], "leader")[0]

    def send(self, number: int, *nodes: str) -> None:
        for node in nodes:
            self.running[node].send_signal(number)

    def create(self, job: Json, successes: int = 1, starts: float | None = None) -> Json:
        made = self.plane.sure("POST", path_of(job).rpartition("/")[0], job)
        self.expected[made["metadata"]["uid"]] = Expected(successes, successes if starts is None else starts)
        return made

    def delete(self, job: Json, propagation: str = "Background") -> None:
        self.plane.sure("DELETE", path_of(job), {"propagationPolicy": propagation})

    def gone(self, job: Json) -> None:
        expect(lambda: self.plane.call("GET", path_of(job))[0] == 404, f"end of {path_of(job)}")

    def conditions(self, job: Json) -> dict[str, str]:
        conditions = self.plane.sure("GET", path_of(job))["status"].get("conditions", [])
        return {one["type"]: one.get("reason", "") for one in conditions if one["status"] == "True"}

    def completes(self, job: Json) -> list[Run]:
        expect(lambda: "Complete" in self.conditions(job), f"completion of {path_of(job)}")
        return self.kubelets.of(job)

    def started(self, job: Json, number: int = 1) -> Run:
        return expect(lambda: self.kubelets.of(job)[number - 1 :], f"pod {number} of {path_of(job)}")[0]

    def events(self, job: Json) -> list[str]:
        meta = job["metadata"]
        path = f"/api/v1/namespaces/{meta['namespace']}/events?fieldSelector=involvedObject.uid={meta['uid']}"
        return [f"{one['reason']}: {one['message']}" for one in self.plane.sure("GET", path)["items"]]

    def told(self, job: Json, reason: str, words: str = "") -> None:
        found = until(lambda: any(one.startswith(reason) and words in one for one in self.events(job)), PATIENCE_S)
        assert found, f"{job['metadata']['name']} was not told '{reason}: {words}', but {self.events(job)}"

    def line(self) -> tuple[list[Json], list[str]]:
        """Every waiting query, and the cells that were silent."""
        path = "/v1/queries?state=waiting"
        pages = [self.get(path)]
        while "next" in pages[-1]:
            pages.append(self.get(f"{path}&cursor={quote(pages[-1]['next'], safe='')}"))
        rows = [row for page in pages for row in page["queries"]]
        return rows, [cell for page in pages for cell in page.get("missing_cells", [])]

    def watch_releases(self, cell: str) -> None:
        after = 0
        while True:
            status, page = self.call("GET", f"/v1/events?cell={cell}&after={after}&limit=5000", timeout_s=5)
            for event in page["events"] if status == 200 else ():
                after = event["seq"]
                if event["type"] == "release":
                    self.releases_seen.setdefault(event["id"], time.time())
            time.sleep(0.5)

    def leases(self) -> dict[str, Lease]:
        events: list[Json] = []
        for cell in CELLS.values():
            after = 0
            while page := self.get(f"/v1/events?cell={cell}&after={after}&limit=5000")["events"]:
                events += page
                after = page[-1]["seq"]
        return leases_of(events, self.releases_seen)

    def record(self) -> Record:
        """Waits for every lease to end. One that a killed copy never heard of has to expire."""
        until(lambda: self.leases().keys() <= self.releases_seen.keys(), PATIENCE_S, 1)
        runs = list(self.kubelets.runs.values())
        return Record(dict(CAPACITY), self.expected, runs, self.leases(), self.cancelled_by_hand, self.ended_in_silence)
