"""Requests to a cluster's nodes, and the local cluster that `up` starts."""

import itertools
import json
import re
import signal
import ssl
import time
from pathlib import Path
from typing import Any

from .api import Json, Reply, http, outcome
from .verdict import need, until
from .workspace import TOLLGATE, Workspace

ONE_CELL = ("--cells", 1, "--replicas", 3)
NO_WAN = ("--wan", "off")


class Cluster(Workspace):
    def __init__(self) -> None:
        super().__init__()
        self.nodes: dict[str, Json] = {}
        self.headers: dict[str, str] = {}
        self.tls: ssl.SSLContext | None = None
        self.numbers = itertools.count()

    def read_nodes(self, folder: Path) -> None:
        self.nodes = {node["name"]: node for node in json.loads((folder / "cluster.json").read_text())["nodes"]}

    def named(self, **fields: str) -> list[str]:
        return sorted(name for name, node in self.nodes.items() if fields.items() <= node.items())

    def url(self, node: str | None = None) -> str:
        """By default, the first agent's."""
        return self.nodes[node or self.named(role="agent")[0]]["url"]

    def call(self, method: str, path: str, body: Any = None, at: str | None = None, timeout_s: float = 60) -> Reply:
        return http(method, self.url(at) + path, body, self.headers, timeout_s, self.tls)

    def sure(self, method: str, path: str, body: Any = None, at: str | None = None, seconds: float = 90) -> Reply:
        """Repeats the request while the answer says nothing about its outcome."""
        end = time.monotonic() + seconds
        while True:
            status, answer = self.call(method, path, body, at)
            if status not in (0, 202, 429, 503) or time.monotonic() > end:
                return status, answer
            time.sleep(0 if status == 202 else 0.2)

    def get(self, path: str, at: str | None = None) -> Json:
        status, answer = self.sure("GET", path, at=at)
        need(status == 200, f"{path} to be read: {status} {answer}")
        return answer

    def submit(self, key: str, body: Json, at: str | None = None) -> Json:
        status, record = self.sure("PUT", f"/v1/queries/{key}", body, at)
        need(status == 200, f"{key} to be decided: {status} {record}")
        return record

    def admit(self, key: str, body: Json, at: str | None = None) -> None:
        record = self.submit(key, body, at)
        need(outcome(record) == "admit", f"{key} to be admitted: {record}")

    def admit_any(self, home: str, body: Json, at: str | None = None, seconds: float = 40) -> str | None:
        """Tries new IDs until one is admitted, and gives that ID."""

        def attempt() -> str | None:
            key = f"q{next(self.numbers)}@{home}"
            return (
                key if outcome(self.sure("PUT", f"/v1/queries/{key}?timeout_s=5", body, at, 10)[1]) == "admit" else None
            )

        return until(attempt, seconds, 1)

    def post(self, key: str, verb: str, body: Json | None = None, at: str | None = None) -> Json:
        status, record = self.sure("POST", f"/v1/queries/{key}/{verb}", body, at)
        need(status in (200, 409), f"an answer to the {verb} of {key}: {status} {record}")
        return record

    def apply(self, topology: Json) -> None:
        version = self.sure("GET", "/v1/topology")[1]["version"]
        status, answer = self.sure("PUT", f"/v1/topology?base_version={version}", topology)
        need(status == 200, f"the topology to be applied: {status} {answer}")

    def health(self, node: str) -> Reply:
        return self.call("GET", "/health", at=node, timeout_s=14)

    def ready(self, *nodes: str, seconds: float = 120) -> bool:
        awaited = nodes or self.named(role="agent") + self.named(role="replica")
        return bool(until(lambda: all(self.health(node)[0] == 200 for node in awaited), seconds))

    def metric(self, node: str, name: str) -> float | None:
        found = re.search(
            rf"^tollgate_{name}\S* (\S+)", str(self.call("GET", "/metrics", at=node, timeout_s=4)[1]), re.M
        )
        return float(found[1]) if found else None

    def leader(self) -> str:
        replicas = self.named(role="replica")
        return need(until(lambda: [one for one in replicas if self.metric(one, "replica_leads")], 60), "a leader")[0]


class Local(Cluster):
    def __init__(self) -> None:
        super().__init__()
        self.dir = self.folder / "cluster"

    def up(self, topology: Json, *options: object, launcher: Path = TOLLGATE) -> None:
        """With no options, it is one cell of three replicas, with no emulated WAN."""
        place = ("--dir", self.dir, "--base-port", self.ports(100))
        self.callback(self.down)
        self.tollgate(
            "up",
            "--topology",
            self.save("topology.json", topology),
            *place,
            *(options or ONE_CELL + NO_WAN),
            launcher=launcher,
        )
        self.read_nodes(self.dir)

    def down(self) -> None:
        self.send(signal.SIGCONT, *self.nodes)
        self.tollgate("down", "--dir", self.dir, check=False)

    def alive(self, node: str) -> bool:
        return self.runs(self.nodes[node]["pid"])

    def send(self, number: int, *nodes: str) -> None:
        for node in nodes:
            self.signal(self.nodes[node]["pid"], number)

    def kill(self, *nodes: str, number: int = signal.SIGKILL) -> None:
        self.send(number, *nodes)
        need(until(lambda: not any(map(self.alive, nodes)), 60, 0.05), f"{nodes} to end")
        time.sleep(0.5)  # A process loses its command line before it has closed its sockets.

    def config(self, node: str) -> Path:
        return self.dir / f"config/{node}.json"

    def start(self, *nodes: str, launcher: Path = TOLLGATE) -> None:
        """Starts stopped nodes, and does not wait for them to be ready. Each one's output is then in `log(node)`."""
        for node in nodes:
            self.nodes[node]["pid"] = self.spawn(
                node, launcher, "node", "--no-rehearsal", "--config", self.config(node)
            ).pid
        until(lambda: all(map(self.alive, nodes)), 1, 0.01)

    def data(self, node: str) -> Path:
        return Path(self.nodes[node]["data_dir"])
