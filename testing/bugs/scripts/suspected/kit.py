"""What the scripts share: a temporary folder, a local cluster, HTTP and the verdict. Run them from the project's root."""

import contextlib
import itertools
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from http.client import HTTPConnection, HTTPException, HTTPSConnection
from pathlib import Path
from urllib.parse import urlsplit

TOLLGATE = Path("bin/tollgate").resolve()
CONTROL = os.environ.get("CONTROL") == "1"
BASE_PORT = int(os.environ.get("BASE_PORT", "13000"))
LIGHT = "-XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=2 -XX:-UsePerfData -XX:+UnlockDiagnosticVMOptions -XX:-BytecodeVerificationRemote"
BEGAN = time.monotonic()


def say(*words):
    print(f"[{time.monotonic() - BEGAN:6.1f}]", *words, flush=True)


def need(value, what):
    if not value:
        raise RuntimeError("The set-up needs " + what)
    return value


def until(check, seconds, pause=0.3):
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        with contextlib.suppress(OSError):
            if value := check():
                return value
        time.sleep(pause)


def main(case, kind=None):
    """`case` gets a Cluster, and returns whether the promise held, and what it saw."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        with (kind or Cluster)() as cluster:
            held, seen = case(cluster, *sys.argv[1:])
    except Exception as fault:
        traceback.print_exc()
        print("The set-up failed:", *str(fault).split())
        sys.exit(2)
    print("It holds:" if held else "The bug shows:", *seen.split())
    sys.exit(0 if held else 1)


def mesh(regions, cores=100, rtt_ms=2, **more):
    """`regions` maps each site to its region. Every pair of sites has a link."""
    return {
        "sites": [{"name": s, "region": r, "servers": 1, "cores_per_server": cores} for s, r in regions.items()],
        "links": [
            {"a": a, "b": b, "gbps": 10, "usd_per_gb": 0.02, "rtt_ms": rtt_ms}
            for a, b in itertools.combinations(regions, 2)
        ],
        **more,
    }


def two_regions(**more):
    """The cell us has b, c and d, and the cell eu has x, y and z. Only us's sites are near each other."""
    topology = mesh({"b": "us", "c": "us", "d": "us", "x": "eu", "y": "eu", "z": "eu"}, **more)
    for link in topology["links"]:
        link["rtt_ms"] = 2 if link["b"] in "cd" else 20
    return topology


def pinned(cores, site, **more):
    inputs = [{"sites": [site], "allowed_sites": [site], "gb": 0, "cores": cores}]
    return {"duration_s": 10, "value": 1e9, "inputs": inputs, **more}


def http(method, url, body=None, timeout=30, headers=None, tls=None):
    place = urlsplit(url).netloc
    line = HTTPSConnection(place, timeout=timeout, context=tls) if tls else HTTPConnection(place, timeout=timeout)
    try:
        line.request(
            method, url.partition(place)[2], None if body is None else json.dumps(body).encode(), headers or {}
        )
        reply = line.getresponse()
        text = reply.read().decode(errors="replace")
    except (OSError, HTTPException) as fault:
        return 0, {"error": repr(fault)}
    finally:
        line.close()
    try:
        return reply.status, json.loads(text)
    except ValueError:
        return reply.status, text


class Cluster(contextlib.ExitStack):
    def __init__(self):
        super().__init__()
        self.folder = Path(tempfile.mkdtemp(prefix="tollgate-")).resolve()
        self.dir = self.folder / "cluster"
        self.archive = self.folder / "archive"
        self.archive.mkdir()
        self.nodes, self.headers, self.tls = {}, {}, None
        self.env = {
            **os.environ,
            "TOLLGATE_NODE_OPTIONS": "-Xmx400m " + LIGHT,
            "TOLLGATE_JAVA_OPTIONS": "-Xmx400m -XX:+UseSerialGC " + LIGHT,
        }
        if os.environ.get("KEEP") == "1":
            say("Keeping", self.folder)
        else:
            self.callback(shutil.rmtree, self.folder, ignore_errors=True)
        self.callback(self.kill_all)

    def pids(self, mark=""):
        """The processes whose command names a file in this run's own folder."""
        found = []
        for entry in Path("/proc").iterdir():
            with contextlib.suppress(OSError, ValueError):
                words = (entry / "cmdline").read_bytes()
                if bytes(self.folder) + b"/" in words and b"tollgate" in words and mark.encode() in words:
                    found.append(int(entry.name))
        return [pid for pid in found if pid != os.getpid()]

    def kill_all(self):
        for _ in range(50):
            if not (left := self.pids()):
                return
            for pid in left:
                with contextlib.suppress(OSError):
                    os.kill(pid, signal.SIGKILL)
            time.sleep(0.2)

    def send(self, number, *nodes):
        for node in nodes:
            for pid in self.pids(f"/{node}.json"):
                with contextlib.suppress(OSError):
                    os.kill(pid, number)

    def kill(self, *nodes, number=signal.SIGKILL):
        self.send(number, *nodes)
        need(until(lambda: not any(self.pids(f"/{node}.json") for node in nodes), 60, 0.1), f"{nodes} to end")
        time.sleep(0.5)

    def save(self, name, content):
        (self.folder / name).write_text(json.dumps(content))
        return self.folder / name

    def run(self, *words, check=True, launcher=TOLLGATE, timeout=400):
        done = subprocess.run(
            [launcher, *map(str, words)],
            env=self.env,
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
            timeout=timeout,
        )
        done.text = (done.stdout + done.stderr).strip()
        need(done.returncode == 0 or not check, f"`{words[0]}` to work: {done.text[-900:]}")
        if (self.dir / "cluster.json").exists():
            self.read_nodes()
        return done

    def spawn(self, name, *words, launcher=TOLLGATE):
        with (self.folder / f"{name}.log").open("a") as log:
            process = subprocess.Popen(
                [launcher, *map(str, words)], env=self.env, stdin=subprocess.DEVNULL, stdout=log, stderr=log
            )
        self.callback(process.wait)
        self.callback(process.kill)
        return process

    def log(self, name):
        return (self.folder / f"{name}.log").read_text(errors="replace")

    def read_nodes(self, folder=None):
        self.nodes = {n["name"]: n for n in json.loads(((folder or self.dir) / "cluster.json").read_text())["nodes"]}

    def up(self, topology, *options, launcher=TOLLGATE):
        self.run(
            "up",
            "--topology",
            self.save("topology.json", topology),
            "--dir",
            self.dir,
            "--base-port",
            BASE_PORT,
            *options,
            launcher=launcher,
        )

    def start(self, *nodes, launcher=TOLLGATE):
        self.run("restart", "--dir", self.dir, *nodes, launcher=launcher)

    def named(self, **fields):
        return sorted(name for name, node in self.nodes.items() if fields.items() <= node.items())

    def call(self, method, path, body=None, at=None, timeout=30):
        return http(
            method, self.nodes[at or self.named(role="agent")[0]]["url"] + path, body, timeout, self.headers, self.tls
        )

    def sure(self, method, path, body=None, at=None, seconds=60):
        """Repeats the request while the answer says nothing about its outcome."""
        end = time.monotonic() + seconds
        while True:
            status, answer = self.call(method, path, body, at)
            if status not in (0, 202, 429, 503) or time.monotonic() > end:
                return status, answer
            time.sleep(0.3)

    def admit(self, key, query, at=None):
        status, record = self.sure("PUT", f"/v1/queries/{key}", query, at)
        need(status == 200 and record["decision"] == "admit", f"{key} to be admitted: {status} {record}")
        return record

    def ready(self, *nodes, seconds=120):
        return until(lambda: all(self.call("GET", "/health", at=node, timeout=14)[0] == 200 for node in nodes), seconds)

    def metric(self, node, name):
        found = re.search(
            rf"^tollgate_{name}(?:\{{\S*)? (\S+)", str(self.call("GET", "/metrics", at=node, timeout=4)[1]), re.M
        )
        return float(found[1]) if found else None

    def archived(self, cell):
        """Waits until the cell can be restored."""
        need(until(lambda: list(self.archive.glob(f"*/{cell}/*/*/newest/*")), 60), f"{cell} to archive")
        time.sleep(4)

    def node_log(self, node):
        return (self.dir / f"logs/{node}.log").read_text(errors="replace")

    def leader(self, cell=None, seconds=60):
        """Of that cell, among the replicas that answer."""
        among = self.named(role="replica", **({"cell": cell} if cell else {}))
        return need(
            until(lambda: next((n for n in among if self.metric(n, "replica_leads")), None), seconds), "a leader"
        )

    def resources(self, at=None):
        return {r["name"]: r for r in self.sure("GET", "/v1/capacity", at=at)[1]["resources"]}

    def post(self, key, verb, body=None, at=None, seconds=20):
        return self.sure("POST", f"/v1/queries/{key}/{verb}", body, at, seconds)[1]

    def apply(self, topology, at=None):
        version = self.sure("GET", "/v1/topology", at=at)[1]["version"]
        return self.sure("PUT", f"/v1/topology?base_version={version}", topology, at)

    def wan(self, *words):
        self.run("wan", "--dir", self.dir, *words)

    def usage(self, *options):
        return json.loads(self.run("usage", "--dir", self.dir, "--json", *options).stdout)["rows"]
