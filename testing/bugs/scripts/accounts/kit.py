"""A local cluster for the scripts beside this file. Run them from the project's root."""

import http.client
import itertools
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time

CONTROL = os.environ.get("CONTROL") == "1"
BASE = int(os.environ.get("BASE_PORT", "23000"))
TOLLGATE = os.path.abspath("bin/tollgate")
LIGHT = "-XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=2 -XX:-UsePerfData"
ENV = {
    **os.environ,
    "TOLLGATE_NODE_OPTIONS": "-Xmx300m " + LIGHT,
    "TOLLGATE_JAVA_OPTIONS": "-Xmx400m -XX:+UseSerialGC " + LIGHT,
}


class SetUp(Exception):
    pass


def need(ok, what):
    if not ok:
        raise SetUp(what)
    return ok


def estate(sites, tenants=(), gbps=10, usd=0.02, **more):
    """`sites` maps a name to (region, cores) or (region, cores, resources). Every pair has a link."""
    return {
        "sites": [
            dict(
                name=n,
                region=s[0],
                servers=1,
                cores_per_server=s[1],
                **({"resources": dict(s[2])} if len(s) > 2 else {}),
            )
            for n, s in sites.items()
        ],
        "links": [
            {"a": a, "b": b, "gbps": gbps, "usd_per_gb": usd, "rtt_ms": 2} for a, b in itertools.combinations(sites, 2)
        ],
        "tenants": list(tenants),
        **more,
    }


def query(cores, site="a", resources=None, **more):
    """It can run only at that site."""
    one = dict(sites=[site], allowed_sites=[site], gb=0, cores=cores, **({"resources": resources} if resources else {}))
    return {"duration_s": 60, "value": 1e6, "inputs": [one], **more}


def outcome(record):
    return record.get("reason") or record.get("decision") or str(record)


class Cluster:
    def __init__(self, folder=None):
        self.folder = folder or tempfile.mkdtemp(prefix="tollgate-")
        self.dir = os.path.join(self.folder, "cluster")
        self.nodes = {}
        self.numbers = itertools.count(int(time.time() * 1000) % 10**9)

    def tollgate(self, *words, check=True):
        done = subprocess.run(
            [TOLLGATE, *map(str, words)], env=ENV, stdin=subprocess.DEVNULL, capture_output=True, text=True
        )
        need(done.returncode == 0 or not check, f"`{words[0]}` failed: {done.stdout[-400:]}{done.stderr[-400:]}")
        return done

    def save(self, name, content):
        path = os.path.join(self.folder, name)
        with open(path, "w") as out:
            json.dump(content, out)
        return path

    def up(self, topology, *options):
        self.tollgate(
            "up",
            "--topology",
            self.save("topology.json", topology),
            "--dir",
            self.dir,
            "--base-port",
            BASE,
            *(options or ("--replicas", 3, "--wan", "off")),
        )
        self.read()

    def read(self):
        with open(os.path.join(self.dir, "cluster.json")) as f:
            self.nodes = {n["name"]: n for n in json.load(f)["nodes"]}
        return self

    def named(self, **fields):
        return sorted(n for n, node in self.nodes.items() if fields.items() <= node.items())

    def url(self, at=None):
        return self.nodes[at or self.named(role="agent")[0]]["url"]

    def send(self, number, *names):
        for name in names:
            pid = self.nodes[name].get("pid")
            try:
                with open(f"/proc/{pid}/cmdline", "rb") as f:
                    if self.folder.encode() in f.read():
                        os.kill(pid, number)
            except OSError:
                pass

    def close(self):
        if os.path.exists(os.path.join(self.dir, "cluster.json")):
            self.read()
            self.send(signal.SIGKILL, *self.nodes)
            time.sleep(1)
        elif os.path.exists(self.dir):
            self.tollgate("down", "--dir", self.dir, check=False)
        shutil.rmtree(self.folder, ignore_errors=True)

    def call(self, method, path, body=None, at=None, timeout=30):
        connection = http.client.HTTPConnection(self.url(at).split("//")[1], timeout=timeout)
        try:
            connection.request(method, path, None if body is None else json.dumps(body))
            reply = connection.getresponse()
            text = reply.read().decode()
        except (OSError, http.client.HTTPException) as fault:
            return 0, {"error": repr(fault)}
        finally:
            connection.close()
        try:
            return reply.status, json.loads(text)
        except ValueError:
            return reply.status, text

    def sure(self, method, path, body=None, at=None, seconds=60):
        """Repeats the request while the answer says nothing about its outcome."""
        end = time.monotonic() + seconds
        while True:
            status, answer = self.call(method, path, body, at)
            if status not in (0, 202, 429, 503) or time.monotonic() > end:
                return status, answer
            time.sleep(0 if status == 202 else 0.2)

    def get(self, path, at=None):
        status, answer = self.sure("GET", path, at=at)
        need(status == 200, f"{path}: {status} {answer}")
        return answer

    def submit(self, body, home="a", at=None):
        """Under a new ID."""
        status, record = self.sure("PUT", f"/v1/queries/q{next(self.numbers)}@{home}", body, at)
        need(status == 200, f"no decision: {status} {record}")
        return record

    def admit(self, body, home="a", at=None):
        record = self.submit(body, home, at)
        need(outcome(record) == "admit", f"not admitted: {record}")
        return record["id"]

    def post(self, key, verb, body=None, at=None):
        return self.sure("POST", f"/v1/queries/{key}/{verb}", body, at)[1]

    def apply(self, topology):
        status, answer = self.sure("PUT", f"/v1/topology?base_version={self.get('/v1/topology')['version']}", topology)
        need(status == 200, f"the topology was refused: {status} {answer}")

    def resources(self):
        return {r["name"]: r for r in self.get("/v1/capacity")["resources"]}


def main(test):
    """`test` takes a Cluster, and returns whether the promise was broken and what it saw."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    cluster = Cluster()
    try:
        broken, saw = test(cluster)
        code, line = (1, "The bug shows: " + saw) if broken else (0, "It holds: " + saw)
    except Exception as fault:
        code, line = 2, f"set-up failed: {fault!r}"
    finally:
        cluster.close()
    print(line)
    sys.exit(code)
