"""What these scripts share: a local cluster with relays, HTTP, and the verdict. Run them from the project's root."""

import contextlib
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from http.client import HTTPConnection, HTTPException
from pathlib import Path
from urllib.parse import urlsplit

ROOT = Path.cwd()
TOLLGATE = ROOT / "bin/tollgate"
CONTROL = os.environ.get("CONTROL") == "1"
BASE = int(os.environ.get("BASE_PORT", 15000))
LIGHT = "-XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=2 -XX:-UsePerfData"


def need(value, what):
    if not value:
        raise RuntimeError(f"the set-up needs {what}")
    return value


def until(check, seconds, pause=0.2):
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        if value := check():
            return value
        time.sleep(pause)


def raw(method, url, body=None, headers=None, timeout=60):
    """Status, headers and body. The status is 0 if no whole answer came."""
    place = urlsplit(url).netloc
    connection = HTTPConnection(place, timeout=timeout)
    try:
        connection.request(method, url.partition(place)[2], body and json.dumps(body).encode(), headers or {})
        reply = connection.getresponse()
        return reply.status, reply.headers, reply.read()
    except (OSError, HTTPException) as fault:
        return 0, {}, repr(fault).encode()
    finally:
        connection.close()


def http(method, url, body=None, timeout=60):
    status, _, text = raw(method, url, body, None, timeout)
    try:
        return status, json.loads(text)
    except ValueError:
        return status, text.decode(errors="replace")


def estate(sites, links, cores=100, **more):
    """A link is its two ends, its Gbit/s, its dollars a GB and its round trip."""
    return {
        "sites": [{"name": s, "region": "r", "servers": 1, "cores_per_server": cores} for s in sites],
        "links": [dict(zip(("a", "b", "gbps", "usd_per_gb", "rtt_ms"), link, strict=False)) for link in links],
        **more,
    }


class Cluster(contextlib.ExitStack):
    def __init__(self):
        super().__init__()
        self.folder = Path(tempfile.mkdtemp(prefix="tollgate-")).resolve()
        self.dir, self.nodes = self.folder / "cluster", {}
        self.env = {
            **os.environ,
            "TOLLGATE_NODE_OPTIONS": f"-Xmx400m {LIGHT}",
            "TOLLGATE_JAVA_OPTIONS": f"-Xmx300m -XX:+UseSerialGC {LIGHT}",
            "PYTHONPATH": str(ROOT / "clients/python/src"),
        }
        if os.environ.get("KEEP") == "1":
            print("Keeping", self.folder)
        else:
            self.callback(shutil.rmtree, self.folder, ignore_errors=True)

    def save(self, name, content):
        path = self.folder / name
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(
            content
            if isinstance(content, bytes)
            else (content if isinstance(content, str) else json.dumps(content)).encode()
        )
        return path

    def tollgate(self, *words, check=True):
        done = subprocess.run(
            [TOLLGATE, *map(str, words)], env=self.env, stdin=subprocess.DEVNULL, capture_output=True, text=True
        )
        need(done.returncode == 0 or not check, f"`{words[0]}` to work: {done.stdout[-500:]}{done.stderr[-500:]}")
        return done

    def up(self, topology, *options, folders=None):
        self.callback(self.down)
        if folders is not None:
            options += ("--scale", 1, "--expose", self.save("expose.json", {"folders": folders}))
        self.tollgate(
            "up", "--topology", self.save("topology.json", topology), "--dir", self.dir, "--base-port", BASE, *options
        )
        self.read_nodes()

    def spawn(self, name, *words):
        """Its output goes to `log(name)`. It gets SIGTERM at the end, and then SIGKILL."""
        with (self.folder / f"{name}.log").open("a") as log:
            process = subprocess.Popen(
                [*map(str, words)], env=self.env, stdin=subprocess.DEVNULL, stdout=log, stderr=log
            )

        @self.callback
        def stop():
            process.terminate()
            with contextlib.suppress(subprocess.TimeoutExpired):
                process.wait(15)
            process.kill()

        return process

    def log(self, name):
        return (self.folder / f"{name}.log").read_text(errors="replace")

    def read_nodes(self):
        self.nodes = {node["name"]: node for node in json.loads((self.dir / "cluster.json").read_text())["nodes"]}

    def down(self):
        self.send(signal.SIGCONT, *self.nodes)
        self.tollgate("down", "--dir", self.dir, check=False)

    def runs(self, pid):
        with contextlib.suppress(OSError):
            return bytes(self.folder) in Path(f"/proc/{pid}/cmdline").read_bytes()
        return False

    def send(self, number, *nodes):
        for node in nodes:
            if self.runs(self.nodes[node]["pid"]):
                os.kill(self.nodes[node]["pid"], number)

    def kill(self, *nodes):
        self.send(signal.SIGKILL, *nodes)
        need(until(lambda: not any(self.runs(self.nodes[n]["pid"]) for n in nodes), 30, 0.05), f"{nodes} to end")
        time.sleep(0.5)

    def restart(self, *nodes):
        self.tollgate("restart", "--dir", self.dir, *nodes)
        self.read_nodes()

    def wan(self, *words):
        self.tollgate("wan", "--dir", self.dir, *words)

    def named(self, role):
        return sorted(name for name, node in self.nodes.items() if node["role"] == role)

    def url(self, node=None):
        return self.nodes[node or self.named("agent")[0]]["url"]

    def sure(self, method, path, body=None, at=None, seconds=60):
        end = time.monotonic() + seconds
        while True:
            status, answer = http(method, self.url(at) + path, body)
            if status not in (0, 202, 429, 503) or time.monotonic() > end:
                return status, answer
            time.sleep(0.2)

    def admit(self, key, query, at=None):
        status, record = self.sure("PUT", f"/v1/queries/{key}", {"max_wait_s": 20, **query}, at)
        need(status == 200 and record.get("decision") == "admit", f"{key} to be admitted: {status} {record}")
        return record

    def record(self, key):
        return self.sure("GET", f"/v1/queries/{key}")[1]

    def complete(self, key):
        return self.sure("POST", f"/v1/queries/{key}/complete")[1]

    def claimed(self, key):
        return self.record(key)["lease"].get("claimed_usd", 0)

    def read(self, site, key, file, first=None, last=None, input=0, method="GET", headers=None, timeout=60):
        wanted = {} if first is None else {"Range": f"bytes={first}-{'' if last is None else last}"}
        return raw(
            method,
            f"{self.url(site + '-relay-1')}/v1/queries/{key}/inputs/{input}/files/{file}",
            None,
            wanted | (headers or {}),
            timeout,
        )

    def sent(self):
        """By link, the bytes that its sender says it has sent, for all queries."""
        links = {}
        for relay in self.named("relay"):
            for link, count in re.findall(
                r'(?m)^tollgate_relay_sent_bytes_total\{.*link="([^"]+)".*\} (\S+)$',
                str(http("GET", self.url(relay) + "/metrics")[1]),
            ):
                links[link] = links.get(link, 0) + int(float(count))
        return links

    def sent_since(self, before):
        return {link: count - before.get(link, 0) for link, count in self.sent().items() if count > before.get(link, 0)}


def main(case):
    """The case gets a Cluster, and returns whether the promise held, and what it saw."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        with Cluster() as cluster:
            held, seen = case(cluster, *sys.argv[1:])
    except Exception as fault:
        traceback.print_exc()
        print("The set-up failed:", fault)
        sys.exit(2)
    print("It holds:" if held else "The bug shows:", seen)
    sys.exit(0 if held else 1)
