"""Starts a local cluster for a script, loads it, and stops it again. Run the scripts from the project's root."""

import collections
import http.client
import json
import multiprocessing
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path

CONTROL = os.environ.get("CONTROL") == "1"
TOLLGATE = os.path.abspath("bin/tollgate")
now = time.monotonic
BEGAN = now()
os.environ.setdefault("TOLLGATE_REPLICA_OPTIONS", "-Xmx3g")
os.environ.setdefault("TOLLGATE_AGENT_OPTIONS", "-Xmx1g")
os.environ.setdefault("TOLLGATE_JAVA_OPTIONS", "-Xmx1g -XX:TieredStopAtLevel=1")


class SetUp(Exception):
    pass


def need(fact, what):
    if not fact:
        raise SetUp(what)


def say(*words):
    print(f"{now() - BEGAN:6.1f}", *words, flush=True)


def setting(name, default):
    return type(default)(os.environ.get(name, default))


def estate(sites, cores, regions=1, **more):
    names = [f"s{n}" for n in range(sites)]
    return {
        "sites": [
            {"name": name, "region": f"r{n * regions // sites}", "servers": cores // 100, "cores_per_server": 100}
            for n, name in enumerate(names)
        ],
        "links": [
            {"a": a, "b": b, "gbps": 100, "usd_per_gb": 0.01, "rtt_ms": 2}
            for n, a in enumerate(names)
            for b in names[n + 1 :]
        ],
        **more,
    }


def pinned(id, site, cores, **more):
    return {
        "id": id,
        "duration_s": 600,
        "value": 1000,
        "inputs": [{"sites": [site], "allowed_sites": [site], "gb": 0, "cores": cores}],
        **more,
    }


class Line:
    """One connection to one node."""

    def __init__(self, url, timeout=20):
        self.address, self.timeout, self.connection = url.split("//")[1], timeout, None

    def call(self, method, path, body=None):
        """The status, or 0 for no answer, and the body."""
        try:
            self.connection = self.connection or http.client.HTTPConnection(self.address, timeout=self.timeout)
            self.connection.request(
                method, path, body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
            )
            answer = self.connection.getresponse()
            text = answer.read()
            return answer.status, json.loads(text) if "json" in answer.headers.get(
                "Content-Type", ""
            ) else text.decode()
        except (OSError, http.client.HTTPException) as fault:
            self.connection and self.connection.close()
            self.connection = None
            return 0, repr(fault)

    def batch(self, ops, timeout_s=10):
        """A (status, body) for each op."""
        status, body = self.call("POST", f"/v1/batch?timeout_s={timeout_s}", {"ops": ops})
        return [(r["status"], r.get("body")) for r in body["results"]] if status == 200 else [(status, body)] * len(ops)

    def insist(self, ops, seconds=90, size=500):
        """Repeats each op until it has a final answer."""
        results, until = [None] * len(ops), now() + seconds
        left = list(range(len(ops)))
        while left:
            some, left = left[:size], left[size:]
            again = []
            for index, result in zip(some, self.batch([ops[index] for index in some]), strict=False):
                results[index] = result
                if result[0] in (0, 202, 429, 503):
                    again.append(index)
            if again:
                need(now() < until, f"no answer: {results[again[0]]}")
                time.sleep(0.2)
                left = again + left
        return results

    def admit(self, queries, **more):
        results = self.insist([{"op": "submit", "query": query} for query in queries], **more)
        for status, body in results:
            need(status == 200 and body["may_run"], f"not admitted: {status} {body}")
        return [body for _, body in results]


class Cluster:
    def __init__(self, folder):
        self.folder, self.dir, self.paused, self.children = folder, folder / "cluster", set(), []

    def cli(self, *args):
        done = subprocess.run([TOLLGATE, *map(str, args)], stdin=subprocess.DEVNULL, capture_output=True, text=True)
        need(done.returncode == 0, f"{args[0]} failed: {(done.stdout + done.stderr)[-400:]}")
        return done.stdout

    def up(self, topology, *options):
        (self.folder / "topology.json").write_text(json.dumps(topology))
        self.cli(
            "up",
            "--topology",
            self.folder / "topology.json",
            "--dir",
            self.dir,
            "--wan",
            "off",
            "--replicas",
            "3",
            "--base-port",
            os.environ.get("BASE_PORT", "21000"),
            *options,
        )
        self.look()
        until = now() + 60
        while self.line(self.replicas()[0]).call("GET", "/v1/topology")[1].get("feature_level", 5) < 5:
            need(now() < until, "the feature level did not rise")
            time.sleep(0.5)

    def look(self):
        self.nodes = {node["name"]: node for node in json.loads((self.dir / "cluster.json").read_text())["nodes"]}

    def line(self, node, timeout=20):
        return Line(self.nodes[node]["url"], timeout)

    def replicas(self, cell=None):
        return [name for name, node in self.nodes.items() if node["role"] == "replica" and cell in (None, node["cell"])]

    def metrics(self, node):
        status, text = self.line(node, 5).call("GET", "/metrics")
        return (
            {}
            if status != 200
            else {
                line.rsplit(" ", 1)[0][len("tollgate_") :]: float(line.rsplit(" ", 1)[1])
                for line in text.splitlines()
                if line.startswith("tollgate_")
            }
        )

    def leader(self, cell=None):
        for name in self.replicas(cell):
            if name not in self.paused and any(
                k.startswith("replica_leads") and v for k, v in self.metrics(name).items()
            ):
                return name

    def runs(self, name):
        try:
            line = Path(f"/proc/{self.nodes[name]['pid']}/cmdline").read_bytes()
            return name.encode() in line and str(self.dir).encode() in line
        except OSError:
            return False

    def signal(self, name, number):
        if self.runs(name):
            os.kill(self.nodes[name]["pid"], number)
        (self.paused.add if number == signal.SIGSTOP else self.paused.discard)(name)

    def log(self, name):
        return (self.dir / "logs" / f"{name}.log").read_text()

    def stack(self, name, thread, depth=14):
        """For a diagnosis only."""
        if not self.runs(name):
            return ""
        text = subprocess.run(["jstack", str(self.nodes[name]["pid"])], capture_output=True, text=True).stdout
        return "\n".join(
            "\n".join(part.splitlines()[:depth]) for part in text.split("\n\n") if part.startswith('"' + thread)
        )

    def spawn(self, work, *args):
        def child():
            signal.signal(signal.SIGTERM, signal.SIG_DFL)
            work(*args)

        process = multiprocessing.get_context("fork").Process(target=child, daemon=True)
        process.start()
        self.children.append(process)
        return process


def background(work, *args):
    thread = threading.Thread(target=work, args=args, daemon=True)
    thread.start()
    return thread


def run(test):
    """test(cluster) returns whether the promise was broken, and what it saw."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    cluster = Cluster(Path(tempfile.mkdtemp(prefix="tollgate-")))
    try:
        broken, seen = test(cluster)
        code = int(bool(broken))
    except SetUp as fault:
        code, seen = 2, f"the set-up failed: {fault}"
    except Exception as fault:
        traceback.print_exc()
        code, seen = 2, f"the set-up failed: {fault!r}"
    finally:
        signal.signal(signal.SIGTERM, signal.SIG_IGN)
        for child in cluster.children:
            child.kill()
        for name in list(cluster.paused):
            cluster.signal(name, signal.SIGCONT)
        subprocess.run([TOLLGATE, "down", "--dir", str(cluster.dir)], capture_output=True)
        if os.environ.get("KEEP_LOGS") and (cluster.dir / "logs").exists():
            shutil.copytree(cluster.dir / "logs", os.environ["KEEP_LOGS"], dirs_exist_ok=True)
        shutil.rmtree(cluster.folder, ignore_errors=True)
    print(("The bug shows: ", "It holds: ", "")[(1, 0, 2).index(code)] + seen, flush=True)
    os._exit(code)


class Bystander:
    """An ordinary tenant. It submits and completes a small query five times a second, and renews one lease of 5 s."""

    def __init__(self, cluster, node, site, tenant="bystander", lease_s=5):
        self.waits, self.lost, self.done = [], None, False
        self.cluster, self.node, self.site, self.tenant = cluster, node, site, tenant
        cluster.line(node).admit([pinned(f"{tenant}:kept@{site}", site, 1, tenant=tenant, lease_s=lease_s)])
        self.until = now() + lease_s
        background(self.renew)
        background(self.submit)

    def renew(self):
        line = self.cluster.line(self.node, 3)
        while not self.done:
            sent = now()
            status, body = line.call("POST", f"/v1/queries/{self.tenant}:kept@{self.site}/renew?timeout_s=1")
            if now() > self.until and not self.lost:
                self.lost = f"no renewal in time ({status})"
            if status == 200:
                self.until = sent + body["lease"]["remaining_s"]
            time.sleep(0.5 if status == 200 else 0.1)

    def submit(self):
        line, number = self.cluster.line(self.node), 0
        while not self.done:
            number, sent = number + 1, now()
            id = f"{self.tenant}:q{number}@{self.site}"
            while True:
                status, body = line.call("PUT", "/v1/queries/" + id, pinned(id, self.site, 1, tenant=self.tenant))
                if status not in (0, 202, 429, 503) or now() > sent + 20:
                    break
                time.sleep(0.1)
            self.waits.append((sent, now() - sent, body.get("reason", "admit") if status == 200 else str(status)))
            line.call("POST", f"/v1/queries/{id}/complete")
            time.sleep(max(0, sent + 0.2 - now()))

    def since(self, start):
        """The median and longest wait, and the outcomes, of what was answered since then."""
        some = [one for one in list(self.waits) if one[0] + one[1] >= start]
        waits = sorted(one[1] for one in some) or [now() - start]
        return round(waits[len(waits) // 2], 3), round(waits[-1], 3), dict(collections.Counter(one[2] for one in some))
