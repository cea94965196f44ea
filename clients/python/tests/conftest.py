"""A real cluster of three sites, started by bin/tollgate, and scripted nodes in virtual time."""

import json
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import pytest
from virtual import World

TOLLGATE = Path(__file__).resolve().parents[3] / "bin" / "tollgate"
TOPOLOGY = {
    "sites": [
        {"name": name, "region": "eu", "servers": 1, "cores_per_server": 100, "resources": {"memory_gb": 10}}
        for name in ("fra", "ams", "lon")
    ],
    "links": [
        {"a": a, "b": b, "gbps": 10, "usd_per_gb": 0.02, "rtt_ms": 8}
        for a, b in (("fra", "ams"), ("ams", "lon"), ("lon", "fra"))
    ],
}
LONGEST_WAIT_S = 300


def until(holds: Callable[[], object]) -> None:
    deadline = time.monotonic() + LONGEST_WAIT_S
    while not holds():
        assert time.monotonic() < deadline, "the condition never came true"
        time.sleep(0.05)


def lives(pid: int) -> bool:
    try:
        return "\nState:\tZ" not in Path(f"/proc/{pid}/status").read_text()
    except OSError:
        return False


@pytest.fixture
def world(monkeypatch: pytest.MonkeyPatch) -> Iterator[World]:
    with World(monkeypatch) as made:
        yield made


@pytest.fixture(autouse=True)
def patient_releases(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("tollgate._holders.RELEASE_PATIENCE_S", LONGEST_WAIT_S)


@pytest.fixture(scope="session")
def nodes(tmp_path_factory: pytest.TempPathFactory) -> Iterator[list[dict[str, Any]]]:
    folder = tmp_path_factory.mktemp("cluster")
    topology, data = folder / "topology.json", folder / "data"
    topology.write_text(json.dumps(TOPOLOGY))
    try:
        subprocess.run([TOLLGATE, "up", "--topology", topology, "--dir", data, "--wan", "off"], check=True)
        listed = json.loads((data / "cluster.json").read_text())["nodes"]
        # Tests pause agents, so the first node is a replica.
        yield [node for role in ("replica", "agent") for node in listed if node["role"] == role]
    finally:
        subprocess.run([TOLLGATE, "down", "--dir", data], check=False)
