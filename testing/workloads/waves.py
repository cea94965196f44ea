#!/usr/bin/env python3
"""Writes a workload in which dashboards meet waves of batch: OUTDIR/topology.json and OUTDIR/trace.jsonl.

Each query has its own deadline, and values differ a hundredfold.
"""

import argparse
import json
import math
import random
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from make import TALLOWMERE_LINKS, TALLOWMERE_REGIONS, Json

SITES = [site for names in TALLOWMERE_REGIONS.values() for site in names]
SITE_CORES = 9600
MOST_CORES = 3000


@dataclass(frozen=True)
class Kind:
    name: str
    value: float
    per_minute: float
    load: float  # offered core-seconds over all the cores
    usual_s: float
    slack_s: tuple[float, float]  # the deadline is this much after 1.5 times the planned time
    wave_every_s: float = 0  # 0 for a steady stream
    core_s_per_gb: float = 300


DASHBOARDS = Kind("dashboard", 10, 600, 0.15, 4, (1, 5))
ANALYSTS = Kind("analyst", 1, 120, 0.2, 30, (10, 60))
SHAPES = {
    "nightly": (DASHBOARDS, ANALYSTS, Kind("batch", 0.1, 60, 0.6, 120, (300, 1200), 900)),
    "swamped": (Kind("dashboard", 10, 200, 0.3, 6, (1, 5)), Kind("batch", 0.1, 300, 0.9, 90, (300, 900), 600)),
    "heavy": (Kind("dashboard", 100, 200, 0.5, 8, (2, 8)), ANALYSTS, Kind("batch", 1, 60, 0.5, 300, (300, 900), 900)),
    "precious": (Kind("dashboard", 0.3, 600, 0.2, 4, (1, 5)), Kind("batch", 30, 12, 0.85, 200, (300, 900), 900)),
    "chatty": (
        Kind("dashboard", 1, 300, 0.15, 5, (1, 5), 0, 100),
        Kind("batch", 10, 30, 0.8, 150, (200, 600), 700, 100),
    ),
    "tiers": (
        Kind("dashboard", 1, 300, 0.15, 3, (1, 3)),
        Kind("analyst", 4, 60, 0.3, 25, (5, 30), 240),
        Kind("batch", 20, 20, 0.7, 180, (100, 500), 600),
    ),
}


def arrivals(kind: Kind, seconds: float, rng: random.Random) -> Iterator[tuple[float, list[str]]]:
    """Each query's time and region. The regions' waves come in turn."""
    regions = list(TALLOWMERE_REGIONS.values())
    for _ in range(round(kind.per_minute * seconds / 60)):
        at, region = rng.uniform(0, seconds), rng.randrange(len(regions))
        if kind.wave_every_s:
            at = (at // kind.wave_every_s + (region + 1) / 5) * kind.wave_every_s + rng.expovariate(1 / 20)
        yield at, regions[region]


def line(kind: Kind, number: int, at: float, home: list[str], rng: random.Random) -> Json:
    size = min(rng.gauss(0, 1), 2.5)
    duration = round(max(1, kind.usual_s * math.exp(0.5 * size + rng.gauss(0, 0.2))), 1)
    core_s = kind.load * len(SITES) * SITE_CORES / (kind.per_minute / 60) * math.exp(size - 0.5)
    cores = min(MOST_CORES, core_s / duration)
    pool = SITES if rng.random() < 0.2 else home
    read = sorted(pool, key=lambda site: rng.expovariate(1 / (SITES.index(site) % 4 + 1)))[: rng.randint(1, 3)]
    inputs = []
    for site in read:
        gb = min(4 * duration, cores / len(read) * duration / (kind.core_s_per_gb * math.exp(rng.gauss(0, 1))))
        neighbour = SITES[SITES.index(site) ^ rng.randint(1, 3)]
        inputs.append(
            {
                "sites": [site, neighbour] if rng.random() < 0.3 else [site],
                "gb": round(gb + 0.001, 3),
                "cores": round(cores / len(read) + 0.1, 1),
                "output_gb": round(0.01 * gb, 4),
                "splittable": rng.random() < 0.8,
            }
        )
    origin = rng.choice(home)
    query = {
        "id": f"{kind.name}{number}@{origin}",
        "tenant": f"{kind.name}{rng.randrange(3)}",
        "value": kind.value,
        "duration_s": duration,
        "finish_within_s": round(1.5 * duration + rng.uniform(*kind.slack_s), 1),
        "result_site": origin,
        "inputs": inputs,
    }
    return {"at_s": round(at, 3), "runs_s": round(duration * math.exp(rng.gauss(-0.03, 0.25)), 2), "query": query}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("name", choices=SHAPES)
    parser.add_argument("outdir", type=Path)
    parser.add_argument("--minutes", type=float, default=30)
    parser.add_argument("--seed", type=int, default=1)
    args = parser.parse_args()
    rng = random.Random(args.seed)
    lines = [
        line(kind, number, at, home, rng)
        for kind in SHAPES[args.name]
        for number, (at, home) in enumerate(arrivals(kind, args.minutes * 60, rng))
    ]
    topology = {
        "sites": [
            {"name": site, "region": region, "servers": SITE_CORES // 32, "cores_per_server": 32}
            for region, names in TALLOWMERE_REGIONS.items()
            for site in names
        ],
        "links": [dict(zip(("a", "b", "gbps", "usd_per_gb", "rtt_ms"), one, strict=True)) for one in TALLOWMERE_LINKS],
    }
    args.outdir.mkdir(parents=True, exist_ok=True)
    (args.outdir / "topology.json").write_text(json.dumps(topology, indent=1) + "\n")
    lines.sort(key=lambda one: one["at_s"])
    (args.outdir / "trace.jsonl").write_text("".join(json.dumps(one) + "\n" for one in lines))


if __name__ == "__main__":
    main()
