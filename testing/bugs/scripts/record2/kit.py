"""Starts a local cluster for a script, and stops it again. Run the scripts from the project's root."""

import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import urllib.error
import urllib.request
from pathlib import Path

CONTROL = os.environ.get("CONTROL") == "1"
TOLLGATE = os.path.abspath("bin/tollgate")
now = time.monotonic
os.environ.setdefault("TOLLGATE_NODE_OPTIONS", "-Xmx300m -XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=2")
os.environ.setdefault("TOLLGATE_JAVA_OPTIONS", "-Xmx300m -XX:TieredStopAtLevel=1")
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


class SetUp(Exception):
    pass


def need(fact, what):
    if not fact:
        raise SetUp(what)


def pinned(id, site, cores, **more):
    return {
        "id": id,
        "duration_s": 60,
        "value": 1e6,
        "inputs": [{"sites": [site], "allowed_sites": [site], "gb": 0, "cores": cores}],
        **more,
    }


class Cluster:
    def __init__(self, folder):
        self.folder, self.dir, self.paused = folder, folder / "cluster", set()

    def cli(self, *args):
        done = subprocess.run([TOLLGATE, *map(str, args)], stdin=subprocess.DEVNULL, capture_output=True, text=True)
        need(done.returncode == 0, f"{args[0]} failed: {(done.stdout + done.stderr)[-300:]}")
        return done.stdout

    def up(self, topology, *options):
        (self.folder / "topology.json").write_text(json.dumps(topology))
        self.cli(
            "up",
            "--topology",
            self.folder / "topology.json",
            "--dir",
            self.dir,
            "--base-port",
            os.environ.get("BASE_PORT", "21000"),
            *options,
        )
        self.nodes = {node["name"]: node for node in json.loads((self.dir / "cluster.json").read_text())["nodes"]}
        self.a_replica = next(name for name, node in self.nodes.items() if node["role"] == "replica")

    def replicas(self, cell):
        return [name for name, node in self.nodes.items() if node["role"] == "replica" and node["cell"] == cell]

    def leader(self, cell):
        for name in self.replicas(cell):
            if name not in self.paused:
                text = self.call(name, "GET", "/metrics", timeout=3)[1] or ""
                if any(l.startswith("tollgate_replica_leads") and float(l.split()[-1]) for l in text.splitlines()):
                    return name

    def signal(self, names, number):
        for name in names:
            pid = self.nodes[name]["pid"]
            try:
                line = Path(f"/proc/{pid}/cmdline").read_bytes()
                if name.encode() in line and str(self.dir).encode() in line:
                    os.kill(pid, number)
            except OSError:
                pass
            (self.paused.add if number == signal.SIGSTOP else self.paused.discard)(name)

    def call(self, node, method, path, body=None, timeout=15):
        """The status, or 0 for no answer, and the body."""
        request = urllib.request.Request(
            self.nodes[node]["url"] + path, method=method, data=None if body is None else json.dumps(body).encode()
        )
        try:
            answer = OPENER.open(request, timeout=timeout)
        except urllib.error.HTTPError as refusal:
            answer = refusal
        except OSError:
            return 0, None
        text = answer.read().decode()
        return answer.status, json.loads(text) if "json" in answer.headers.get("Content-Type", "") else text

    def insist(self, node, method, path, body=None, seconds=40):
        until = now() + seconds
        while True:
            status, answer = self.call(node, method, path, body)
            if status not in (0, 202, 429, 503):
                return status, answer
            need(now() < until, f"no answer to {path}: {status}")
            time.sleep(0.1)

    def submit(self, node, query):
        status, record = self.insist(node, "PUT", "/v1/queries/" + query["id"], query)
        need(status == 200, f"{query['id']} got {status}: {record}")
        return record

    def admit(self, node, query):
        record = self.submit(node, query)
        need(record["may_run"], f"{query['id']} was not admitted: {record}")
        return record

    def post(self, node, id, verb, body=None):
        return self.insist(node, "POST", f"/v1/queries/{id}/{verb}", body)


class Follower(threading.Thread):
    """Asks a node for a query's speed twice a second, and keeps each (sent, status, answer)."""

    def __init__(self, cluster, node, id):
        super().__init__(daemon=True)
        self.cluster, self.node, self.id, self.calls, self.done = cluster, node, id, [], threading.Event()
        self.start()

    def run(self):
        while not self.done.is_set():
            sent = now()
            self.calls.append((sent, *self.cluster.call(self.node, "POST", f"/v1/queries/{self.id}/speed", timeout=2)))
            self.done.wait(max(0, sent + 0.5 - now()))

    def answers(self, since=0):
        return [answer for sent, status, answer in list(self.calls) if status == 200 and sent >= since]

    def stop(self):
        return next((answer["stop"] for answer in self.answers() if "stop" in answer), None)

    def await_speed(self, speed):
        since = now()
        while not any(abs(answer["speed"] - speed) < 0.01 for answer in self.answers(since)):
            need(now() < since + 15, f"{self.id} never had the speed {speed}: {self.calls[-1:]}")
            time.sleep(0.05)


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
        cluster.signal(list(cluster.paused), signal.SIGCONT)
        subprocess.run([TOLLGATE, "down", "--dir", str(cluster.dir)], capture_output=True)
        shutil.rmtree(cluster.folder, ignore_errors=True)
    print(("The bug shows: ", "It holds: ", "")[(1, 0, 2).index(code)] + seen)
    sys.exit(code)
