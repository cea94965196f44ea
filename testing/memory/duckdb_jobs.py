#!/usr/bin/env python3
"""Real DuckDB jobs on three cells never pass a site's memory, through a preemption and the loss of a cell.

It needs Linux, `duckdb` on the PATH or in DUCKDB, and 8 GB. Further arguments go to `tollgate up`.
It reads each job's memory from /proc, and exits with 1 if the jobs at a site ever held more than it has.
With CONTROL=1 the queries ask only for cores, so it must exit with 1.
"""

import json
import os
import re
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any

TOLLGATE = os.environ.get("TOLLGATE", str(Path(__file__).resolve().parents[2] / "bin" / "tollgate"))
SITES = ("fra", "iad", "sin")
SITE_GB, SITE_CORES, JOB_GB = 1.0, 64, 0.45
LONGEST_WAIT_S = 240

# It builds a table, and holds its 0.37 GB until it is told to end.
JOB = """echo "$TOLLGATE_SITES" > "$1.site"
echo "touch $1.loaded; until [ -e $1.end ]; do sleep 0.2; done" > "$1.hold"
"${DUCKDB:-duckdb}" -c "SET threads = 1; SET memory_limit = '0.42GB'; SET temp_directory = '$1.spill';
  CREATE TABLE t AS SELECT hash(i) AS a, hash(-i) AS b FROM range(20000000) r(i); SELECT count(*), max(a) FROM t" \\
  -c ".system sh $1.hold" > /dev/null &
echo $! > "$1.new"; mv "$1.new" "$1.pid"; wait $!"""


def until(what: str, holds: Callable[[], object]) -> None:
    deadline = time.monotonic() + LONGEST_WAIT_S
    while not holds():
        if time.monotonic() > deadline:
            sys.exit(f"Waited in vain for {what}.")
        time.sleep(0.1)


class Trial:
    def __init__(self, folder: Path) -> None:
        self.folder, self.cluster = folder, folder / "cluster"
        self.runs: dict[str, subprocess.Popen[bytes]] = {}
        self.peak_bytes: Counter[str] = Counter()
        self.over = threading.Event()

    def tollgate(self, verb: str, *words: str) -> None:
        subprocess.run([TOLLGATE, verb, "--dir", str(self.cluster), *words], check=True)

    def start(self, name: str, home: str, at: str, cores: float = 1, **fields: Any) -> None:
        resources = {} if os.environ.get("CONTROL") else {"memory_gb": JOB_GB}
        inputs = [{"sites": [at], "gb": 0, "cores": cores, "resources": resources}]
        query = {"id": f"{name}@{home}", "duration_s": 60, "lease_s": 15, "max_wait_s": 600, "value": 1000}
        (self.folder / f"{name}.json").write_text(
            json.dumps(query | {"compute_sites": [at], "inputs": inputs} | fields)
        )
        words = [TOLLGATE, "run", "--dir", str(self.cluster), f"{name}.json", "--", "sh", "-c", JOB, "job", name]
        self.runs[name] = subprocess.Popen(words, cwd=self.folder)

    def loaded(self, *names: str) -> int:
        return sum((self.folder / f"{name}.loaded").exists() for name in names)

    def finish(self, *names: str) -> None:
        for name in names:
            (self.folder / f"{name}.end").touch()
        until(f"the end of {names}", lambda: all(self.runs[name].poll() is not None for name in names))

    def linger(self) -> None:
        """Gives a job that should be waiting the time to start, and to fill its memory."""
        time.sleep(12)

    def measure(self) -> None:
        while not self.over.wait(0.02):
            held: Counter[str] = Counter()
            for file in self.folder.glob("*.pid"):
                with suppress(OSError):
                    status = Path(f"/proc/{int(file.read_text())}/status").read_text()
                    if found := re.search(r"Name:\tduckdb.*RssAnon:\s+(\d+)", status, re.DOTALL):
                        held[file.with_suffix(".site").read_text().strip()] += int(found[1]) * 1024
            self.peak_bytes |= held

    def crowd(self) -> None:
        names = ["crowd-fra", "crowd-iad", "crowd-sin", "crowd-sin-again"]
        for name in names:
            self.start(name, name.split("-")[1], "fra")
        until("two jobs of the crowd", lambda: self.loaded(*names) >= 2)
        self.linger()
        self.finish(*names)
        assert self.loaded(*names) == len(names), "a job of the crowd never ran"

    def preemption(self) -> None:
        self.start("pauses", "sin", "iad", 8, preemptible=True)
        self.start("rigid", "fra", "iad", 8, preemptible=True, can_slow=False)
        until("the preemptible jobs", lambda: self.loaded("pauses", "rigid") == 2)
        # A reservation takes every core that the two urgent jobs will not need, so one job pauses and the other stops.
        inputs = [{"sites": ["iad"], "gb": 0, "cores": SITE_CORES - 2}]
        cores = {"id": "cores@iad", "duration_s": 60, "lease_s": 600, "value": 1e6, "compute_sites": ["iad"]}
        (self.folder / "cores.json").write_text(json.dumps(cores | {"inputs": inputs}))
        self.tollgate("submit", str(self.folder / "cores.json"))
        self.start("urgent-1", "iad", "iad", value=1e6)
        self.start("urgent-2", "fra", "iad", value=1e6)
        until("an urgent job", lambda: self.loaded("urgent-1", "urgent-2") >= 1)
        assert self.runs["rigid"].wait() == 75, "the rigid job was not preempted"
        self.linger()
        self.finish("urgent-1", "urgent-2")
        self.tollgate("cancel", "--holder", "no name", "cores@iad")
        self.finish("pauses")
        assert self.runs["pauses"].returncode == 0, "the paused job did not finish"

    def loss(self) -> None:
        self.start("lost-1", "sin", "fra")
        self.start("lost-2", "sin", "fra")
        until("the jobs of the cell that is lost", lambda: self.loaded("lost-1", "lost-2") == 2)
        self.start("heir-1", "fra", "fra")
        self.start("heir-2", "iad", "fra")
        for node in json.loads((self.cluster / "cluster.json").read_text())["nodes"]:
            if node["role"] == "replica" and node["cell"] == "sin":
                os.kill(node["pid"], signal.SIGKILL)
        until("the loan to lapse", lambda: self.loaded("heir-1", "heir-2") == 2)
        self.tollgate("up")
        self.finish("lost-1", "lost-2", "heir-1", "heir-2")
        assert self.runs["lost-1"].returncode != 0, "a job outlived its cell's loan"


def main() -> int:
    with tempfile.TemporaryDirectory() as name:
        trial = Trial(Path(name))
        size = {"servers": 1, "cores_per_server": SITE_CORES, "resources": {"memory_gb": SITE_GB}}
        pairs = zip(SITES, SITES[1:] + SITES[:1], strict=True)
        topology = {
            "sites": [{"name": site, "region": site, **size} for site in SITES],
            "links": [{"a": a, "b": b, "gbps": 1, "usd_per_gb": 0.02, "rtt_ms": 20} for a, b in pairs],
        }
        (trial.folder / "topology.json").write_text(json.dumps(topology))
        threading.Thread(target=trial.measure, daemon=True).start()
        try:
            trial.tollgate("up", "--topology", str(trial.folder / "topology.json"), "--wan", "off", *sys.argv[1:])
            for step in (trial.crowd, trial.preemption, trial.loss):
                step()
                peaks = {site: round(held / 1e9, 2) for site, held in trial.peak_bytes.items()}
                print(f"After the {step.__name__}, the most GB held at each site, of {SITE_GB}: {peaks}", flush=True)
                if max(peaks.values()) > SITE_GB:
                    return 1
            trial.tollgate("audit")
            return 0
        finally:
            trial.over.set()
            for run in trial.runs.values():
                run.terminate()
                run.wait()
            trial.tollgate("down")


if __name__ == "__main__":
    sys.exit(main())
