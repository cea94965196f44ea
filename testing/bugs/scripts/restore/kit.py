"""What the scripts share: a temporary folder, a local cluster, HTTP and the verdict. Run them from the project's root."""

import contextlib
import itertools
import json
import os
import re
import shutil
import signal
import ssl
import subprocess
import sys
import tempfile
import time
import traceback
from http.client import HTTPConnection, HTTPException, HTTPSConnection
from pathlib import Path
from urllib.parse import urlsplit

TOLLGATE = Path("bin/tollgate").resolve()
CONTROL = os.environ.get("CONTROL") == "1"
BASE_PORT = int(os.environ.get("BASE_PORT", "12000"))
LIGHT = "-XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=2 -XX:-UsePerfData"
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


def mesh(regions, cores=100, **more):
    """`regions` maps each site to its region. Every pair of sites has a link."""
    return {
        "sites": [{"name": s, "region": r, "servers": 1, "cores_per_server": cores} for s, r in regions.items()],
        "links": [
            {"a": a, "b": b, "gbps": 10, "usd_per_gb": 0.02, "rtt_ms": 2} for a, b in itertools.combinations(regions, 2)
        ],
        **more,
    }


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


class Kit(Cluster):
    """A deployment that `configure` makes. Each host is a loopback address, with folders of its own."""

    def __init__(self):
        super().__init__()
        self.kit = self.folder / "kit"

    def configure(self, topology, hosts, *options):
        files = (
            "--topology",
            self.save("topology.json", topology),
            "--hosts",
            self.save("hosts.json", {"sites": hosts, "reroutes": False}),
        )
        first = () if self.kit.exists() else ("--port", BASE_PORT, "--data-dir", self.folder / "data")
        return self.run("configure", *files, "--out", self.kit, *first, *options, check=False)

    def take_steps(self, configured, lost_hosts=(), after_each=lambda: None):
        """As the loop in docs/deployment.md does."""
        need(configured.returncode == 0, "`configure` to work: " + configured.text)
        self.read_nodes(self.kit)
        self.headers = {"Authorization": "Bearer " + (self.kit / "operator.token").read_text().strip()}
        self.tls = ssl.create_default_context(cafile=self.kit / "authority.pem")
        for step, host, what in map(str.split, configured.stdout.splitlines()):
            if host in lost_hosts:
                continue
            if step == "stop":
                self.kill(what, number=signal.SIGTERM)
            elif step == "copy":
                self.copy(Path(what), host)
            elif step == "found" and Path(what).exists():
                Path(what).rename(self.folder / "etc" / host / Path(what).name)
            elif step == "start" and not self.pids(f"/{host}/{what}.json"):
                self.start(what)
            elif step in ("await", "wait"):  # In case a later release has such a step.
                self.ready(what)
            after_each()

    def copy(self, source, host):
        etc = self.folder / "etc" / host
        etc.mkdir(parents=True, exist_ok=True)
        for file in etc.iterdir():
            if not (source / file.name).exists() and file.suffix != ".found":
                file.unlink()
        for file in source.iterdir():
            text = file.read_text().replace(f"{self.folder}/data/", f"{self.folder}/data/{host}/")
            if file.suffix != ".found" and (not (etc / file.name).exists() or (etc / file.name).read_text() != text):
                (self.folder / "draft").write_text(text)
                (self.folder / "draft").rename(etc / file.name)

    def host(self, node):
        return urlsplit(self.nodes[node]["url"]).hostname

    def data(self, node):
        return self.folder / "data" / self.host(node) / node

    def start(self, *nodes):
        for node in nodes:
            self.spawn(node, "node", "--no-rehearsal", "--config", self.folder / f"etc/{self.host(node)}/{node}.json")
            until(lambda: self.pids(f"/{node}.json"), 5, 0.05)

    def access(self, node=None, token="admin"):
        url = self.nodes[node]["url"] if node else ",".join(self.nodes[n]["url"] for n in self.named(role="agent"))
        return "--url", url, "--ca", self.kit / "authority.pem", "--token-file", self.kit / f"{token}.token"
