"""Prints, as JSON, where one Linux machine's time went during a stretch of a run. `table.py` reads such files.

sample.py --from UNIX_TIME --seconds 45 --process replica=PID --node replica=URL --ca FILE --token-file FILE
"""

from __future__ import annotations

import argparse
import json
import os
import re
import ssl
import sys
import time
import urllib.request
from collections import Counter
from pathlib import Path

CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
WANTED = re.compile(
    r"tollgate_(leader_|replica_|probes|operation_seconds|operations_total|cell_events|cell_live|group_|shed)"
)


def machine() -> Counter[str]:
    ticks = Path("/proc/stat").read_text().split()[1:]
    sums: Counter[str] = Counter({f"cpu {state}": int(count) for state, count in zip(CPU_STATES, ticks, strict=False)})
    for line in Path("/proc/net/dev").read_text().splitlines()[2:]:
        name, figures = line.split(":")
        sums[f"sent bytes {name.strip()}"] = int(figures.split()[8])
        sums[f"sent packets {name.strip()}"] = int(figures.split()[9])
    for disk in Path("/sys/block").glob("[svn]*/stat"):
        figures = disk.read_text().split()
        sums["disk bytes"] += 512 * int(figures[6])
        sums["disk busy ms"] += int(figures[9])
    return sums


def threads(role: str, pid: str) -> Counter[str]:
    """By thread, the nanoseconds that it ran, and those that it was ready and had no core."""
    sums: Counter[str] = Counter()
    for thread in Path(f"/proc/{pid}/task").glob("*"):
        try:
            name = (thread / "comm").read_text().strip()
            ran, queued, _ = (thread / "schedstat").read_text().split()
        except OSError:
            continue  # It has ended.
        sums[f"ran|{role}|{thread.name}|{name}"] = int(ran)
        sums[f"queued|{role}|{thread.name}|{name}"] = int(queued)
    return sums


def metrics(url: str, ca: str, token: str) -> dict[str, float]:
    request = urllib.request.Request(f"{url}/metrics", headers={"Authorization": f"Bearer {token}"})
    try:
        with urllib.request.urlopen(request, timeout=5, context=ssl.create_default_context(cafile=ca)) as answer:
            lines = answer.read().decode().splitlines()
    except OSError as fault:
        print(f"{url} gave no metrics: {fault}", file=sys.stderr)
        return {}
    return {line.rsplit(" ", 1)[0]: float(line.rsplit(" ", 1)[1]) for line in lines if WANTED.match(line)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--from", dest="start", type=float, required=True)
    parser.add_argument("--seconds", type=float, required=True)
    parser.add_argument("--process", action="append", default=[], metavar="ROLE=PID")
    parser.add_argument("--node", action="append", default=[], metavar="ROLE=URL")
    parser.add_argument("--ca", required=True)
    parser.add_argument("--token-file", type=Path, required=True)
    given = parser.parse_args()
    token = given.token_file.read_text().strip()
    nodes = dict(node.split("=", 1) for node in given.node)

    def read_at(moment: float) -> tuple[float, Counter[str], dict[str, dict[str, float]]]:
        time.sleep(max(0, moment - time.time()))
        now, sums = time.time(), machine()
        for process in given.process:
            sums.update(threads(*process.split("=")))
        return now, sums, {role: metrics(url, given.ca, token) for role, url in nodes.items()}

    began, before, first = read_at(given.start)
    ended, after, last = read_at(given.start + given.seconds)
    figures = {"cores": os.cpu_count(), "seconds": ended - began, "used": after - before, "first": first, "last": last}
    json.dump(figures, sys.stdout)


if __name__ == "__main__":
    main()
