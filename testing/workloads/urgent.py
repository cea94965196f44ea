#!/usr/bin/env python3
"""Replays a workload with 5% urgent queries in bursts and 50% preemptible batch, and prints what each class misses.

urgent.py WORKLOAD [--mode preemptible|floors|waiting] [--tollgate bin/tollgate] [--cells N]
Every deadline is twice the planned time. With `floors` nothing is preemptible. `waiting` sends no deadlines either, so
it also runs on a release that has none.
"""

import argparse
import json
import random
import subprocess
import sys
import tempfile
from collections import Counter
from pathlib import Path

from on_time import Books, admitted_runs, follow, lines_of
from score import Estate, Json

URGENT_SHARE = 0.05
BATCH_SHARE = 0.5
URGENT_VALUE = 10  # times its own
BURST_EVERY_S = 300
BURST_S = 10


def classified(workload: Path) -> list[Json]:
    draws = random.Random(1)
    trace = list(lines_of(workload / "trace.jsonl"))
    for line in trace:
        query, draw = line["query"], draws.random()
        kind = "urgent" if draw < URGENT_SHARE else "batch" if draw < URGENT_SHARE + BATCH_SHARE else "ordinary"
        query |= {"finish_within_s": 2 * query["duration_s"], "labels": {"class": kind}}
        if kind == "urgent":
            query["value"] = URGENT_VALUE * query.get("value", 1)
            since = line["at_s"] % BURST_EVERY_S
            line["at_s"] = round(line["at_s"] - since + since * BURST_S / BURST_EVERY_S, 3)
    return sorted(trace, key=lambda line: line["at_s"])


def as_sent(query: Json, mode: str) -> Json:
    if mode == "waiting":
        untimed = {field: value for field, value in query.items() if field != "finish_within_s"}
        return untimed | {"max_wait_s": min(3600, query["duration_s"])}
    return query | {"preemptible": True} if mode == "preemptible" and query["labels"]["class"] == "batch" else query


def misses(estate: Estate, trace: list[Json], folder: Path) -> Json:
    faults: Counter[str] = Counter()
    runs = admitted_runs(estate, trace, lines_of(folder / "decisions"), faults)
    follow(Books(estate, faults), runs, list(lines_of(folder / "speeds")))
    offered: Counter[str] = Counter()
    missed: Counter[str] = Counter()
    for query in (line["query"] for line in trace):
        late = query["id"] not in runs or not runs[query["id"]].on_time()
        for kind in (query["labels"]["class"], "all"):
            offered[kind] += query.get("value", 1)
            missed[kind] += late * query.get("value", 1)
    percents = {kind: round(100 * missed[kind] / offered[kind], 3) for kind in sorted(offered)}
    return {"missed_percent": percents, "violations": dict(+faults)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("workload", type=Path)
    parser.add_argument("--mode", choices=("preemptible", "floors", "waiting"), default="preemptible")
    parser.add_argument("--tollgate", type=Path, default=Path(__file__).resolve().parents[2] / "bin/tollgate")
    parser.add_argument("--cells")
    args = parser.parse_args()
    trace, topology = classified(args.workload), args.workload / "topology.json"
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        sent = (json.dumps(line | {"query": as_sent(line["query"], args.mode)}) + "\n" for line in trace)
        (folder / "trace").write_text("".join(sent))
        command = [args.tollgate, "replay", "--topology", topology, "--trace", folder / "trace"]
        command += ["--out", folder / "decisions"] + (["--cells", args.cells] if args.cells else [])
        (folder / "speeds").touch()
        command += [] if args.mode == "waiting" else ["--speeds", folder / "speeds"]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        result = misses(Estate(json.loads(topology.read_text())), trace, folder)
    print(json.dumps(result))
    sys.exit(1 if result["violations"] else 0)


if __name__ == "__main__":
    main()
