"""A local cell of three replicas, for the scripts beside this one.

They exit with 1 while their bug shows, and 2 if they cannot tell.
"""

import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.error
import urllib.request
import uuid
from collections.abc import Callable
from pathlib import Path
from typing import Any

HOME = Path(__file__).resolve().parents[2]
TOLLGATE = str(HOME / "bin/tollgate")
REPLICAS = ["all-replica-1", "all-replica-2", "all-replica-3"]
AGENTS = ["a-agent-1", "b-agent-1", "c-agent-1"]
TOPOLOGY = {
    "sites": [{"name": name, "region": "r", "servers": 1, "cores_per_server": 10} for name in "abc"],
    "links": [{"a": a, "b": b, "gbps": 10, "usd_per_gb": 0.02, "rtt_ms": 2} for a, b in ("ab", "ac", "bc")],
}


def query(cores: int, **more: Any) -> dict[str, Any]:
    return {"duration_s": 60, "inputs": [{"sites": ["a"], "allowed_sites": ["a"], "gb": 0, "cores": cores}], **more}


def comes_true(check: Callable[[], object], seconds: float) -> bool:
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        if check():
            return True
        time.sleep(0.3)
    return False


def until(check: Callable[[], object]) -> None:
    if not comes_true(check, 180):
        raise TimeoutError


class Cell:
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.nodes: dict[str, dict[str, Any]] = {}
        self.children: dict[str, subprocess.Popen[bytes]] = {}

    def run(self, words: str, program: str = TOLLGATE) -> None:
        subprocess.run([program, *words.split()], cwd=self.folder, check=True, stdout=subprocess.DEVNULL)

    def found(self, program: str = TOLLGATE) -> None:
        (self.folder / "topology.json").write_text(json.dumps(TOPOLOGY))
        port = os.environ.get("BASE_PORT", "19000")
        self.run(f"up --topology topology.json --dir c --wan off --replicas 3 --base-port {port}", program)
        self.nodes = {node["name"]: node for node in json.loads((self.folder / "c/cluster.json").read_text())["nodes"]}

    def start(self, *names: str) -> None:
        for name in names:
            words = [TOLLGATE, "node", "--no-rehearsal", "--config", str(self.folder / f"c/config/{name}.json")]
            self.children[name] = subprocess.Popen(words, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)

    def kill(self, *names: str) -> None:
        for name in names:
            if child := self.children.pop(name, None):
                child.kill()
                child.wait()
            else:
                os.kill(self.nodes[name]["pid"], signal.SIGKILL)
        until(lambda: all(self.call(name, "/health")[0] == 0 for name in names))

    def call(self, name: str, path: str, put: object = None) -> tuple[int, str]:
        """The status is 0 if no answer came."""
        body = None if put is None else json.dumps(put).encode()
        request = urllib.request.Request(self.nodes[name]["url"] + path, body, method="PUT" if body else "GET")
        try:
            with urllib.request.urlopen(request, timeout=15) as reply:
                return reply.status, reply.read().decode()
        except urllib.error.HTTPError as reply:
            return reply.code, reply.read().decode()
        except OSError:
            return 0, ""

    def await_ready(self) -> None:
        until(lambda: all(self.call(name, "/health")[0] == 200 for name in REPLICAS + AGENTS))

    def admit(self, lease_s: int, reads: int = 0) -> str:
        """Gives the query's path. Each read lengthens the log."""
        for _ in range(60):
            path = f"/v1/queries/{uuid.uuid4().hex}@a"
            status, body = self.call(AGENTS[0], path, query(1, lease_s=lease_s, max_wait_s=5))
            if status == 200 and json.loads(body)["decision"] == "admit":
                for _ in range(reads):
                    self.call(AGENTS[0], path)
                return path
            time.sleep(1)
        raise TimeoutError

    def back_up(self, to: str, program: str = TOLLGATE) -> None:
        self.run(f"replica backup --data-dir {self.nodes[REPLICAS[0]]['data_dir']} --to {to}", program)

    def put_back(self, name: str, backup: str) -> None:
        shutil.rmtree(self.nodes[name]["data_dir"])
        shutil.copytree(self.folder / backup, self.nodes[name]["data_dir"])

    def forgets_on(self, backup: str, path: str) -> bool:
        """Restores the preferred leader from a backup, while the other replicas are sound."""
        self.kill(REPLICAS[0])
        self.admit(1)
        self.put_back(REPLICAS[0], backup)
        self.start(REPLICAS[0])
        return comes_true(lambda: self.call(AGENTS[0], path)[0] == 404, 90)


def main(fault: Callable[[Cell], str | None]) -> None:
    with tempfile.TemporaryDirectory() as folder:
        cell = Cell(Path(folder))
        try:
            shown = fault(cell)
        except Exception:
            traceback.print_exc()
            sys.exit(2)
        finally:
            cell.kill(*cell.children)
            if cell.nodes:
                cell.run("down --dir c")
    sys.exit(shown)
