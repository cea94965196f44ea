"""A replica's resident memory should level off under steady load, with a fixed heap.

It loads a cell for MINUTES (54), and exits with 1 if a replica has grown by over 10 MB in the last two thirds of that.
The first third must fill RocksDB's block cache, which takes about 500,000 queries.
"""

import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

TOLLGATE = str(Path(__file__).resolve().parents[2] / "bin/tollgate")
SECONDS = int(float(os.environ.get("MINUTES", "54")) * 60)
MOST_GROWTH_MB = 10


def resident_mb(pid: int) -> int:
    pages = int(Path(f"/proc/{pid}/statm").read_text().split()[1])
    return pages * os.sysconf("SC_PAGE_SIZE") >> 20


def growth_mb(folder: Path) -> int:
    def start(words: str) -> subprocess.Popen[bytes]:
        heap = {"TOLLGATE_REPLICA_OPTIONS": "-Xms512m -Xmx512m -XX:+AlwaysPreTouch"}
        return subprocess.Popen([TOLLGATE, *words.split()], cwd=folder, env=os.environ | heap)

    def run(words: str) -> None:
        if start(words).wait() != 0:
            raise OSError(f"tollgate {words} failed")

    run(f"workload day --sites 3 --per-minute 45000 --minutes {SECONDS // 60 + 2} --seed 2 --out w")
    port = os.environ.get("BASE_PORT", "19000")
    try:
        run(f"up --topology w/topology.json --dir c --wan off --replicas 3 --base-port {port}")
        nodes = json.loads((folder / "c/cluster.json").read_text())["nodes"]
        pids = [node["pid"] for node in nodes if node["role"] == "replica"]
        load = start("load --dir c --trace w/trace.jsonl")
        try:
            time.sleep(SECONDS / 3)
            before = {pid: resident_mb(pid) for pid in pids}
            time.sleep(2 * SECONDS / 3)
            if load.poll() is not None:
                raise OSError("the load ended early")
            return max(resident_mb(pid) - before[pid] for pid in pids)
        finally:
            load.kill()
            load.wait()
    finally:
        run("down --dir c")


def main() -> int:
    with tempfile.TemporaryDirectory() as folder:
        try:
            growth = growth_mb(Path(folder))
        except OSError as fault:
            print(fault)
            return 2
    print(f"A replica grew by {growth} MB between seconds {SECONDS // 3} and {SECONDS}.")
    return 1 if growth > MOST_GROWTH_MB else 0


if __name__ == "__main__":
    sys.exit(main())
