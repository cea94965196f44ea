"""One cell, a real API server, controller manager and scheduler, and the controller with its real rights and policy.

Kubernetes comes from `testing/kubernetes/trial install`. A thread stands in for the kubelets. A pod's annotations say
how it behaves: `t/run-s` until it succeeds, and `t/stop-s` from SIGTERM until it exits, which its grace cuts short.
Jobs are written by the user `tenant`, who may manage Jobs, and read and delete pods, but not create or change any.
"""

import contextlib
import json
import math
import os
import re
import secrets
import shutil
import signal
import socket
import ssl
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timezone
from http.client import HTTPConnection, HTTPException, HTTPSConnection
from pathlib import Path

ROOT = Path.cwd()
TOLLGATE = ROOT / "bin/tollgate"
BASE = int(os.environ.get("BASE_PORT", 16000))
CONTROL = os.environ.get("CONTROL") == "1"
CACHE = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache")
PROGRAMS = Path(os.environ.get("KUBE_PROGRAMS") or CACHE / "tollgate/kubernetes-1.34.3/bin")
JAVA = "-Xmx400m -XX:+UseSerialGC -XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=1 -XX:-UsePerfData"
JAVA += " " + os.environ.get("MORE_JAVA_OPTIONS", "")
CONTROLLERS = "job,cronjob,garbagecollector,podgc,serviceaccount,namespace,ttl-after-finished"
FOREVER = 1e6
SITES = ("fra", "ams")
T0 = time.time()


def say(*words):
    print(f"{time.time() - T0:6.1f}", *words, flush=True)


def until(check, seconds, pause=0.2):
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        with contextlib.suppress(OSError):
            if value := check():
                return value
        time.sleep(pause)
    return None


def need(value, what):
    if not value:
        raise RuntimeError(f"The set-up needs {what}")
    return value


def main(case):
    """`case` returns whether the promise held, and what was seen."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    code, last = 2, "The set-up failed."
    try:
        held, seen = case(*sys.argv[1:])
        code, last = (0, f"It holds: {seen}") if held else (1, f"The bug shows: {seen}")
    except BaseException:
        traceback.print_exc()
    print(last, flush=True)
    os._exit(code)


def topology(cores=64, tenants=(), resources=None):
    resources = {"memory_gb": 256, "gpus": 4} if resources is None else resources
    site = {"region": "eu", "servers": 1, "cores_per_server": cores, "resources": resources}
    link = {"a": "fra", "b": "ams", "gbps": 40, "usd_per_gb": 0.02, "rtt_ms": 2}
    return {"sites": [{"name": name, **site} for name in SITES], "links": [link], "tenants": list(tenants)}


def job(name, cores=1, pods=1, run_s=FOREVER, stop_s=0, grace=None, at="fra", ns="etl", gpus=0, **notes):
    """Further arguments become its annotations."""
    resources = {"requests": {"cpu": str(cores), "memory": "100M"}}
    if gpus:
        resources["limits"] = {"nvidia.com/gpu": str(gpus)}
    pod = {"restartPolicy": "Never", "containers": [{"name": "work", "image": "none", "resources": resources}]}
    if grace is not None:
        pod["terminationGracePeriodSeconds"] = grace
    if at:
        pod["nodeSelector"] = {"tollgate.dev/site": at}
    notes = {
        f"tollgate.dev/{k.replace('_', '-')}": str(v) for k, v in {"duration_s": 10, "value": 1e9, **notes}.items()
    }
    template = {"metadata": {"annotations": {"t/run-s": str(run_s), "t/stop-s": str(stop_s)}}, "spec": pod}
    return {
        "apiVersion": "batch/v1",
        "kind": "Job",
        "metadata": {"name": name, "namespace": ns, "labels": {"tollgate.dev/managed": "true"}, "annotations": notes},
        "spec": {"suspend": True, "parallelism": pods, "completions": pods, "template": template},
    }


def path_of(one):
    meta = one["metadata"]
    group, kind = ("apis/batch/v1", "jobs") if "template" in one["spec"] else ("api/v1", "pods")
    return f"/{group}/namespaces/{meta['namespace']}/{kind}/{meta['name']}"


def amount(text):
    found = re.fullmatch(r"([-+0-9.]+(?:[eE][-+]?\d+)?)([a-zA-Z]*)", text)
    units = {"": 1, "m": 1e-3, "k": 1e3, "M": 1e6, "G": 1e9, "Ki": 2**10, "Mi": 2**20, "Gi": 2**30}
    return float(found[1]) * units[found[2]]


class Run:
    """One pod's time on a node."""

    def __init__(self, pod):
        meta = pod["metadata"]
        self.pod, self.name = pod, meta["name"]
        self.job = meta["labels"]["batch.kubernetes.io/controller-uid"]
        self.query = meta["annotations"].get("tollgate.dev/query-id")
        self.site = pod["spec"]["nodeName"].partition("-")[0]
        requests = [one.get("resources", {}).get("requests", {}) for one in pod["spec"]["containers"]]
        self.cores = sum(amount(one.get("cpu", "0")) for one in requests)
        self.gpus = sum(amount(one.get("nvidia.com/gpu", "0")) for one in requests)
        self.start, self.end, self.outcome, self.sigterm = time.time(), math.inf, "running", None
        self.due = (
            self.start + float(meta["annotations"]["t/run-s"]),
            meta["annotations"].get("t/outcome", "succeeded"),
        )


class Proxy:
    """A TCP proxy that can delay requests, or be cut. It then closes what it has, and refuses more."""

    def __init__(self, port, to):
        self.to, self.cut, self.sockets, self.delay_s = to, False, [], 0
        self.server = socket.create_server(("127.0.0.1", port))
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        while True:
            near = self.server.accept()[0]
            try:
                if self.cut:
                    raise OSError
                far = socket.create_connection(("127.0.0.1", self.to))
            except OSError:
                near.close()
                continue
            self.sockets += [near, far]
            for pair in ((near, far, True), (far, near, False)):
                pair[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.pump, args=pair, daemon=True).start()

    def pump(self, source, sink, slowed):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                time.sleep(self.delay_s * slowed)
                sink.sendall(data)
        for one in (source, sink):
            with contextlib.suppress(OSError):
                one.shutdown(socket.SHUT_RDWR)
        source.close()

    def set(self, cut):
        self.cut = cut
        while cut and self.sockets:
            with contextlib.suppress(OSError):
                self.sockets.pop().shutdown(socket.SHUT_RDWR)


class Bed(contextlib.ExitStack):
    """With `qps` None, the controller manager has Kubernetes' default rate."""

    def __init__(self, estate=None, outage=None, qps=None, namespaces=("etl", "ml")):
        super().__init__()
        self.estate, self.outage, self.qps, self.namespaces = estate or topology(), outage, qps, namespaces
        self.folder = Path(tempfile.mkdtemp(prefix="tollgate-kj-")).resolve()
        if os.environ.get("KEEP") != "1":
            self.callback(shutil.rmtree, self.folder, ignore_errors=True)
        self.env = {**os.environ, "TOLLGATE_NODE_OPTIONS": JAVA, "TOLLGATE_JAVA_OPTIONS": JAVA}
        self.port, self.admin, self.tenant = BASE + 100, secrets.token_hex(16), secrets.token_hex(16)
        self.authority = self.folder / "certificates/apiserver.crt"
        self.local, self.lock, self.runs, self.reports = threading.local(), threading.Lock(), {}, ThreadPoolExecutor(4)
        self.next_port, self.options = BASE + 110, []

    def __enter__(self):
        try:
            need((PROGRAMS / "kube-apiserver").exists(), "Kubernetes: run testing/kubernetes/trial install")
            with ThreadPoolExecutor() as threads:
                cell = threads.submit(self.start_tollgate)
                self.start_kubernetes()
                cell.result()
        except BaseException:
            self.close()
            raise
        for loop in (self.watch_pods, self.end_pods):
            threading.Thread(target=loop, daemon=True).start()
        return self

    def save(self, name, content):
        (self.folder / name).write_text(content if isinstance(content, str) else json.dumps(content))
        return self.folder / name

    def spawn(self, name, *words, env=None):
        with (self.folder / f"{name}.log").open("a") as log:
            process = subprocess.Popen(
                [*map(str, words)], stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=env or {}
            )
        self.callback(process.wait)
        self.callback(process.kill)
        return process

    # Tollgate

    def tollgate(self, *words):
        return subprocess.run([TOLLGATE, *map(str, words)], env=self.env, capture_output=True, text=True)

    def start_tollgate(self):
        place = self.folder / "cluster"
        self.nodes = []
        self.callback(self.tollgate, "down", "--dir", place)
        self.callback(self.signal_nodes, signal.SIGCONT)
        options = ("--base-port", BASE, "--cells", 1, "--replicas", 3, "--wan", "off")
        done = self.tollgate("up", "--topology", self.save("topology.json", self.estate), "--dir", place, *options)
        need(done.returncode == 0, f"a cluster: {done.stdout}{done.stderr}")
        self.nodes = json.loads((place / "cluster.json").read_text())["nodes"]
        self.agents = [int(node["url"].rpartition(":")[2]) for node in self.nodes if node["role"] == "agent"]

    def signal_nodes(self, number, role=None):
        for node in self.nodes:
            with contextlib.suppress(OSError):
                if (
                    role in (None, node["role"])
                    and bytes(self.folder) in Path(f"/proc/{node['pid']}/cmdline").read_bytes()
                ):
                    os.kill(node["pid"], number)

    def gate(self, method, path, body=None, token=None, port=None):
        connection = HTTPConnection("127.0.0.1", port or self.agents[0], timeout=30)
        headers = {"Authorization": f"Bearer {token}"} if token else {}
        try:
            connection.request(method, path, None if body is None else json.dumps(body), headers)
            reply = connection.getresponse()
            text = reply.read().decode()
        except (OSError, HTTPException) as fault:
            return 0, repr(fault)
        finally:
            connection.close()
        return reply.status, json.loads(text) if text.startswith("{") else text

    def lease(self, query):
        return self.gate("GET", f"/v1/queries/{query}?peek=true")[1]["lease"]

    def history(self):
        """Each admitted query's admit event, with `from`, and `to` and `cause` once it is released."""
        found, after = {}, 0
        while page := self.gate("GET", f"/v1/events?cell=all&after={after}&limit=5000")[1]["events"]:
            for event in page:
                whole, _, part = event["time"].rstrip("Z").partition(".")
                when = datetime.fromisoformat(whole + "+00:00").timestamp() + float(f"0.{part}0")
                if event["type"] == "admit":
                    found[event["id"]] = event | {"from": when}
                elif event["type"] == "release":
                    found[event["id"]] |= {"to": when, "cause": event["cause"]}
            after = page[-1]["seq"]
        return found

    # Kubernetes

    def kubeconfig(self, name, token, port=None):
        cluster = {"server": f"https://127.0.0.1:{port or self.port}", "certificate-authority": str(self.authority)}
        return self.save(
            f"{name}.kubeconfig",
            {
                "apiVersion": "v1",
                "kind": "Config",
                "current-context": "c",
                "contexts": [{"name": "c", "context": {"cluster": "c", "user": "u"}}],
                "clusters": [{"name": "c", "cluster": cluster}],
                "users": [{"name": "u", "user": {"token": token}}],
            },
        )

    def start_api_server(self):
        key = self.folder / "accounts.key"
        tokens = self.save("tokens.csv", f"{self.admin},admin,1,system:masters\n{self.tenant},tenant,2\n")
        self.api_server = self.spawn(
            "api-server",
            PROGRAMS / "kube-apiserver",
            f"--etcd-servers=http://127.0.0.1:{self.port + 1}",
            "--bind-address=127.0.0.1",
            "--advertise-address=127.0.0.1",
            "--endpoint-reconciler-type=none",
            f"--secure-port={self.port}",
            f"--cert-dir={self.authority.parent}",
            f"--token-auth-file={tokens}",
            "--authorization-mode=RBAC",
            "--service-account-issuer=trial",
            f"--service-account-key-file={key}",
            f"--service-account-signing-key-file={key}",
            "--service-cluster-ip-range=10.0.0.0/24",
            "--disable-admission-plugins=TaintNodesByCondition",
        )
        need(until(lambda: self.call("GET", "/readyz")[0] == 200, 180), "the API server")

    def start_manager(self):
        rate = [f"--kube-api-qps={self.qps}", f"--kube-api-burst={2 * self.qps}"] if self.qps else []
        self.manager = self.spawn(
            "manager", PROGRAMS / "kube-controller-manager", *self.alone, f"--controllers={CONTROLLERS}", *rate
        )

    def start_kubernetes(self):
        clients, peers = (f"http://127.0.0.1:{self.port + n}" for n in (1, 2))
        self.spawn(
            "etcd",
            PROGRAMS / "etcd",
            f"--data-dir={self.folder}/etcd",
            f"--listen-client-urls={clients}",
            f"--advertise-client-urls={clients}",
            f"--listen-peer-urls={peers}",
            f"--initial-advertise-peer-urls={peers}",
            f"--initial-cluster=default={peers}",
        )
        subprocess.run(["openssl", "genrsa", "-out", self.folder / "accounts.key"], check=True, capture_output=True)
        self.start_api_server()
        self.alone = (f"--kubeconfig={self.kubeconfig('admin', self.admin)}", "--leader-elect=false", "--secure-port=0")
        self.kubeconfig("tenant", self.tenant)
        self.start_manager()
        self.spawn("scheduler", PROGRAMS / "kube-scheduler", *self.alone)
        self.sure("POST", "/api/v1/namespaces", {"metadata": {"name": "tollgate"}})
        applied = self.kubectl(
            "admin", "apply", *(f"-f={ROOT}/deploy/kubernetes/{n}.yaml" for n in ("controller", "policy"))
        )
        need(applied.returncode == 0, f"the manifests to be applied: {applied.stderr}")
        rules = [
            {"apiGroups": ["batch"], "resources": ["jobs", "cronjobs"], "verbs": ["*"]},
            {"apiGroups": [""], "resources": ["pods", "events"], "verbs": ["get", "list", "watch", "delete"]},
        ]
        rbac = "/apis/rbac.authorization.k8s.io/v1"
        self.sure("POST", f"{rbac}/clusterroles", {"metadata": {"name": "tenant"}, "rules": rules})
        self.sure(
            "POST",
            f"{rbac}/clusterrolebindings",
            {
                "metadata": {"name": "tenant"},
                "subjects": [{"kind": "User", "name": "tenant"}],
                "roleRef": {"kind": "ClusterRole", "name": "tenant"},
            },
        )
        account = "/api/v1/namespaces/tollgate/serviceaccounts/tollgate-controller/token"
        self.controllers_token = self.sure("POST", account, {"spec": {"expirationSeconds": 86400}})["status"]["token"]
        room = {"cpu": "10000", "memory": "100000G", "nvidia.com/gpu": "100", "pods": "5000"}
        for site in SITES:
            metadata = {"name": f"{site}-1", "labels": {"tollgate.dev/site": site}}
            self.sure("POST", "/api/v1/nodes", {"metadata": metadata, "status": {"capacity": room}})
        for name in self.namespaces:
            self.add_namespace(name)

    def add_namespace(self, name):
        self.sure(
            "POST", "/api/v1/namespaces", {"metadata": {"name": name, "labels": {"tollgate.dev/enforce": "true"}}}
        )
        need(until(lambda: self.call("GET", f"/api/v1/namespaces/{name}/serviceaccounts/default")[0] == 200, 90), name)

    def kubectl(self, who, *words):
        own = (f"--kubeconfig={self.folder}/{who}.kubeconfig", f"--cache-dir={self.folder}/kubectl")
        return subprocess.run(
            [PROGRAMS / "kubectl", *own, *map(str, words)], env={}, capture_output=True, text=True, timeout=120
        )

    def connect(self, timeout):
        return HTTPSConnection(
            "127.0.0.1", self.port, timeout=timeout, context=ssl.create_default_context(cafile=self.authority)
        )

    def call(self, method, path, body=None, token=None):
        kind = "application/merge-patch+json" if method == "PATCH" else "application/json"
        headers = {"Authorization": f"Bearer {token or self.admin}", "Content-Type": kind}
        try:
            connection, self.local.open = getattr(self.local, "open", None) or self.connect(60), None
            connection.request(method, path, None if body is None else json.dumps(body), headers)
            reply = connection.getresponse()
            text = reply.read().decode()
            self.local.open = connection
        except (OSError, HTTPException) as fault:
            return 0, repr(fault)
        return reply.status, json.loads(text) if text.startswith("{") else text

    def answer(self, *request):
        def attempt():
            reply = self.call(*request)
            return reply if 0 < reply[0] < 500 and reply[0] != 429 else None

        return need(until(attempt, 400), f"an answer to {request[:2]}")

    def sure(self, *request):
        status, body = self.answer(*request)
        need(status < 300, f"{request[:2]} to work: {status} {body}")
        return body

    def create(self, one):
        return self.sure("POST", path_of(one).rpartition("/")[0], one, self.tenant)

    def conditions(self, one):
        conditions = self.sure("GET", path_of(one))["status"].get("conditions", [])
        return {c["type"]: c.get("reason", "") for c in conditions if c["status"] == "True"}

    def events(self, one):
        meta = one["metadata"]
        path = f"/api/v1/namespaces/{meta['namespace']}/events?fieldSelector=involvedObject.uid={meta['uid']},source=tollgate"
        items = sorted(self.sure("GET", path)["items"], key=lambda e: int(e["metadata"]["resourceVersion"]))
        return [f"{e['reason']}: {e['message']}" for e in items]

    # The controller

    def controller(self, proxied=False, url=None):
        """Starts a copy. A proxied one has `proxies`: first the API server's, and then the agents'."""
        ports, proxies = [self.port, *self.agents], []
        if proxied:
            for n, to in enumerate(ports):
                ports[n] = self.next_port = self.next_port + 1
                proxies.append(Proxy(ports[n], to))
        metrics = self.next_port = self.next_port + 1
        name = f"controller-{metrics}"
        copy = self.spawn(
            name,
            TOLLGATE,
            "kubernetes",
            f"--kubeconfig={self.kubeconfig(name, self.controllers_token, ports[0])}",
            "--url=" + (url or ",".join(f"http://127.0.0.1:{port}" for port in ports[1:])),
            f"--sites={','.join(SITES)}",
            f"--metrics=127.0.0.1:{metrics}",
            *([f"--outage={self.outage}"] if self.outage else []),
            *self.options,
            env=self.env,
        )
        copy.proxies = proxies
        copy.leads = lambda: "tollgate_kubernetes_leader 1" in str(self.gate("GET", "/metrics", port=metrics)[1])
        ready = until(lambda: self.gate("GET", "/health", port=metrics)[0] == 200, 240)
        need(ready, f"a controller: {(self.folder / f'{name}.log').read_text()[-1500:]}")
        return copy

    def leader(self, proxied=False, url=None):
        copy = self.controller(proxied, url)
        need(until(copy.leads, 60), "a leader")
        return copy

    # The kubelets

    def of(self, one):
        with self.lock:
            return [run for run in self.runs.values() if run.job == one["metadata"]["uid"]]

    def running(self, one=None):
        with self.lock:
            runs = [run for run in self.runs.values() if run.outcome == "running"]
        return [run for run in runs if one is None or run.job == one["metadata"]["uid"]]

    def started(self, one, count=1, seconds=90):
        return need(until(lambda: len(runs := self.of(one)) >= count and runs, seconds, 0.05), f"{count} pods to start")

    def finish(self, run):
        run.due = (0, "succeeded")

    def watch_pods(self):
        while True:
            with contextlib.suppress(OSError, HTTPException, ValueError):
                connection = self.connect(3600)
                path = "/api/v1/pods?fieldSelector=spec.nodeName!=&watch=true"
                connection.request("GET", path, None, {"Authorization": f"Bearer {self.admin}"})
                for line in connection.getresponse():
                    if (change := json.loads(line)).get("type") in ("ADDED", "MODIFIED", "DELETED"):
                        with self.lock:
                            self.saw(change["object"], change["type"] == "DELETED")
            time.sleep(0.2)

    def saw(self, pod, removed):
        meta = pod["metadata"]
        run, deleted = self.runs.get(meta["uid"]), "deletionTimestamp" in meta
        if run is None and not deleted and not removed and pod["status"]["phase"] == "Pending":
            self.runs[meta["uid"]] = Run(pod)
            status = {"phase": "Running", "startTime": datetime.now(timezone.utc).strftime("%Y-%m-%dT%H:%M:%SZ")}
            patch = {"metadata": {"resourceVersion": meta["resourceVersion"]}, "status": status}
            self.reports.submit(self.answer, "PATCH", f"{path_of(pod)}/status", patch)
        elif deleted and run and run.outcome == "running":
            run.sigterm = run.sigterm or time.time()
            exits = run.sigterm + float(meta["annotations"]["t/stop-s"])
            run.due = min(run.due, (min(exits, time.time() + meta["deletionGracePeriodSeconds"]), "stopped"))
        elif deleted and not removed and meta["deletionGracePeriodSeconds"] > 0:
            self.reports.submit(self.report_end, pod, run.outcome if run else "stopped")

    def end_pods(self):
        while True:
            time.sleep(0.02)
            for run in self.running():
                if run.due[0] <= time.time():
                    run.end, run.outcome = time.time(), run.due[1]
                    self.reports.submit(self.report_end, run.pod, run.outcome)

    def report_end(self, pod, outcome):
        phase = "Succeeded" if outcome == "succeeded" else "Failed"
        status, latest = self.answer("PATCH", f"{path_of(pod)}/status", {"status": {"phase": phase}})
        if status == 200 and "deletionTimestamp" in latest["metadata"]:
            self.answer(
                "DELETE", path_of(pod), {"gracePeriodSeconds": 0, "preconditions": {"uid": pod["metadata"]["uid"]}}
            )

    def peak(self, what="cores", site="fra"):
        """The most that ran at once at the site."""
        with self.lock:
            runs = [run for run in self.runs.values() if run.site == site]
        steps = sorted([(r.start, getattr(r, what)) for r in runs] + [(r.end, -getattr(r, what)) for r in runs])
        most = now = 0
        for _, change in steps:
            now += change
            most = max(most, now)
        return round(most, 3)
