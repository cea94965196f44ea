"""Prints, as Markdown, where the time of a run on many machines went.

    table.py --shares SHARE.json... --samples SAMPLE.json...

The shares are the reports of `tollgate bench --share`, one for each cell in order.
The samples are `sample.py`'s, one for each machine.
"""

from __future__ import annotations

import argparse
import json
import re
import statistics
from collections import Counter
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Any

PHASES = ("planning", "securing", "waiting", "committing")
TICKS_PER_S = 100
THREAD_KINDS = {
    "leader": r"leader$",
    "planners": r"plan",
    "compilers": r"C[12] Compiler|Sweeper",
    "collector": r"G1|GC |VM Thread",
    "HTTP and mesh": r"vert\.x|mesh|netty",
    "Raft, applying and history": r"",
}

Figures = dict[str, Any]


def row(*cells: object) -> None:
    print("| " + " | ".join(f"{cell:,.0f}" if isinstance(cell, float) else str(cell) for cell in cells) + " |")


def heading(*names: str) -> None:
    print()
    row(*names)
    row(*["---"] * len(names))


def spread(values: Iterable[float]) -> tuple[float, float, float]:
    """The median, what 90% do not pass, and the largest."""
    ordered = sorted(values)
    return statistics.median(ordered), ordered[(len(ordered) * 9 - 1) // 10], ordered[-1]


def rise(sample: Figures, role: str) -> Counter[str]:
    before = sample["first"].get(role, {})
    return Counter({name: value - before.get(name, 0) for name, value in sample["last"].get(role, {}).items()})


def role_of(sample: Figures) -> str:
    if "replica" in sample["last"]:
        return (
            "leader"
            if any(rise(sample, "replica")[name] for name in sample["last"]["replica"] if "leader_dec" in name)
            else "follower"
        )
    return "load" if any("|load|" in name for name in sample["used"]) else "agent"


def cores(sample: Figures, pattern: str) -> float:
    """The cores that the matching threads kept busy, or waited for."""
    return sum(ns for name, ns in sample["used"].items() if re.match(pattern, name)) / 1e9 / float(sample["seconds"])


def state(sample: Figures, *states: str) -> float:
    return sum(sample["used"].get(f"cpu {name}", 0) for name in states) / TICKS_PER_S / float(sample["seconds"])


def print_outcome(loads: Sequence[Figures]) -> None:
    heading("the estate", "")
    row("decisions a second", sum(load["timed"]["decisions_per_s"] for load in loads))
    row("cells with a p99 under 500 ms", f"{sum(load['wait_ms']['p99'] < 500 for load in loads)} of {len(loads)}")
    row("most reservations, summed over cells", float(sum(max(s["live"] for s in load["seconds"]) for load in loads)))
    for name in ("sent", "rejected", "failed", "leases_lost", "violations"):
        row(name.replace("_", " "), float(sum(load[name] for load in loads)))
    heading("a client's wait, ms", "median cell", "90% of cells", "worst cell")
    for quantile in ("p50", "p90", "p99"):
        row(quantile, *spread(load["wait_ms"][quantile] for load in loads))


def print_phases(leaders: Sequence[Figures]) -> None:
    sums: Counter[str] = Counter()
    for sample in leaders:
        sums.update(rise(sample, "replica"))
    counts = {name.split('"')[1]: count for name, count in sums.items() if name.startswith("tollgate_leader_decisions")}
    heading("at the leader, up to s", "% of decisions", *(f"{phase}, ms" for phase in PHASES))
    for band in sorted((band for band in counts if counts[band]), key=float):
        spent = (sums[f'tollgate_leader_phase_seconds_total{{band="{band}",phase="{phase}"}}'] for phase in PHASES)
        row(
            band,
            f"{100 * counts[band] / sum(counts.values()):.2f}",
            *(1e3 * seconds / counts[band] for seconds in spent),
        )


def print_machines(by_role: dict[str, list[Figures]]) -> None:
    heading(
        "% of a machine: mean",
        "cores",
        "computing",
        "kernel and network",
        "stolen",
        "disk wait",
        "idle",
        "busiest's idle",
        "MB/s sent",
        "MB/s written",
    )
    for role, samples in by_role.items():
        shares = [
            [100 * state(sample, *states) / sample["cores"] for sample in samples]
            for states in (("user", "nice"), ("system", "irq", "softirq"), ("steal",), ("iowait",), ("idle",))
        ]
        rates = [
            f"{statistics.mean(sample['used'].get(name, 0) / sample['seconds'] for sample in samples) / 1e6:.1f}"
            for name in ("sent bytes eth0", "disk bytes")
        ]
        row(f"{len(samples)} {role}s", samples[0]["cores"], *map(statistics.mean, shares), min(shares[-1]), *rates)


def kinds(sample: Figures) -> Counter[str]:
    used: Counter[str] = Counter()
    for name, ns in sample["used"].items():
        if name.startswith("ran|"):
            _, role, _, thread = name.split("|")
            kind = next(kind for kind, pattern in THREAD_KINDS.items() if re.match(pattern, thread))
            used[kind if role == "replica" else f"the {role}'s process"] += ns
    return used


def print_threads(by_role: dict[str, list[Figures]]) -> None:
    heading("ms of CPU a second: mean, most", *(f"{role}s" for role in by_role))
    used = {role: [(kinds(sample), sample["seconds"]) for sample in samples] for role, samples in by_role.items()}
    for kind in (*THREAD_KINDS, "the agent's process", "the load's process"):
        rates = [[ns[kind] / 1e6 / seconds for ns, seconds in machines] for machines in used.values()]
        row(kind, *(f"{statistics.mean(each):,.0f}, {max(each):,.0f}" if max(each) >= 1 else "" for each in rates))


def print_cells(loads: Sequence[Figures], leaders: Sequence[Figures]) -> None:
    heading(
        "cell",
        "decided a second",
        "p50, ms",
        "p99, ms",
        "leader's thread, % running",
        "% waiting for a core",
        "machine, % idle",
        "% stolen",
    )
    for number, load in sorted(enumerate(loads), key=lambda each: -each[1]["wait_ms"]["p99"]):
        figures = [
            100 * share
            for sample in leaders
            if any(f'cell="r{number}"' in name for name in [*sample["first"]["replica"], *sample["last"]["replica"]])
            for share in (
                cores(sample, r"ran\|replica\|\d+\|leader$"),
                cores(sample, r"queued\|replica\|\d+\|leader$"),
                state(sample, "idle") / sample["cores"],
                state(sample, "steal") / sample["cores"],
            )
        ]
        row(
            f"r{number}", load["timed"]["decisions_per_s"], load["wait_ms"]["p50"], load["wait_ms"]["p99"], *figures[:4]
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--shares", nargs="+", type=Path, required=True)
    parser.add_argument("--samples", nargs="+", type=Path, required=True)
    given = parser.parse_args()
    loads = [json.loads(path.read_text())[0]["load"] for path in given.shares]
    by_role: dict[str, list[Figures]] = {"leader": [], "follower": [], "agent": [], "load": []}
    for path in given.samples:
        sample = json.loads(path.read_text())
        by_role[role_of(sample)].append(sample)
    by_role = {role: samples for role, samples in by_role.items() if samples}

    print_outcome(loads)
    print_phases(by_role["leader"])
    print_machines(by_role)
    print_threads(by_role)
    print_cells(loads, by_role["leader"])


if __name__ == "__main__":
    main()
