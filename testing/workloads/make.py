#!/usr/bin/env python3
"""Writes a synthetic workload in the formats of docs/model.md: OUTDIR/topology.json and OUTDIR/trace.jsonl."""

import argparse
import itertools
import json
import math
import random
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

Json = dict[str, Any]

TALLOWMERE_REGIONS = {
    "na": ["iad", "ord", "dfw", "sjc"],
    "eu": ["fra", "lon", "ams", "mad"],
    "ap": ["sin", "nrt", "hkg", "bom"],
}
# a, b, Gbit/s, dollars per GB, round trip in ms
TALLOWMERE_LINKS = [
    ("iad", "ord", 40, 0.01, 18), ("iad", "dfw", 40, 0.02, 30), ("ord", "dfw", 25, 0.02, 22),
    ("ord", "sjc", 40, 0.02, 48), ("dfw", "sjc", 25, 0.02, 38),
    ("fra", "ams", 40, 0.01, 8), ("lon", "ams", 40, 0.02, 7), ("fra", "lon", 40, 0.02, 14),
    ("fra", "mad", 25, 0.02, 28), ("lon", "mad", 25, 0.02, 26),
    ("sin", "hkg", 25, 0.08, 34), ("hkg", "nrt", 25, 0.08, 46), ("sin", "nrt", 20, 0.09, 68),
    ("sin", "bom", 20, 0.08, 54),
    ("iad", "lon", 20, 0.05, 76), ("iad", "mad", 10, 0.05, 84), ("ord", "ams", 20, 0.05, 94),
    ("sjc", "nrt", 20, 0.09, 104), ("sjc", "hkg", 10, 0.11, 148),
    ("fra", "bom", 10, 0.09, 116), ("fra", "sin", 10, 0.12, 152),
]  # fmt: skip


@dataclass(frozen=True)
class Shape:
    about: str
    load: float  # offered core-seconds over all the cores
    core_s_per_gb: float = 300  # the median; lower makes work dearer to move
    global_share: float = 0.35  # queries that read beyond their own region
    join_share: float = 0.3
    sun: float = 0.5  # how far a region's traffic swings over the run
    storms: bool = False
    long_tail: bool = False  # also: uneven values, and tenants whose planned durations are biased
    sites: int = 12
    per_minute: int = 2000


SHAPES = {
    "calm": Shape("room for everything: only the bill can be improved", load=0.25),
    "day": Shape("the busy region moves with the sun, and its hot sites overflow", load=1.0),
    "ocean": Shape("joins across continents fill the long links", 0.7, 40, global_share=0.7, join_share=0.7),
    "storm": Shape("5,000 queries at once every 20 minutes, and the hot tables change", load=0.95, storms=True),
    "tail": Shape("most queries take seconds and a few take an hour", load=1.2, long_tail=True),
    "wide": Shape("100 sites in 10 regions", load=1.0, sites=100, per_minute=16000),
}


def estate(sites: int, rng: random.Random) -> tuple[dict[str, list[str]], list[tuple[str, str, int, float, int]]]:
    """The sites by region, and the links. Past 12 sites: a ring with chords in each region, and one between them."""
    if sites == 12:
        return TALLOWMERE_REGIONS, TALLOWMERE_LINKS
    regions = {f"r{r}": [f"r{r}s{s}" for s in range(10)] for r in range(sites // 10)}
    links = []
    for names in regions.values():
        for i, step in itertools.product(range(10), (1, 3)):
            links.append((names[i], names[(i + step) % 10], rng.choice([25, 40]), 0.02, rng.randint(6, 30)))
    groups = list(regions.values())
    for r, (step, gate) in itertools.product(range(len(groups)), [(1, 0), (1, 5), (2, 2), (2, 7), (3, 4), (4, 9)]):
        far = groups[(r + step) % len(groups)][gate]
        links.append((groups[r][gate], far, rng.choice([10, 20]), rng.choice([0.05, 0.09]), 30 + 25 * step))
    return regions, links


def arrivals(shape: Shape, seconds: float, rng: random.Random) -> list[float]:
    times, now = [], 0.0
    while (now := now + rng.expovariate(shape.per_minute / 60)) < seconds:
        times.append(now)
    if shape.storms:
        times += [start + rng.random() for start in range(600, int(seconds) - 1, 1200) for _ in range(5000)]
    return sorted(times)


def trace(shape: Shape, regions: dict[str, list[str]], seconds: float, rng: random.Random) -> Iterator[Json]:
    region_of = {site: region for region, names in regions.items() for site in names}
    everywhere = list(region_of)
    heat = {site: 1 / (rank + 1) ** 0.8 for names in regions.values() for rank, site in enumerate(names)}
    copies = {}
    for site, table in itertools.product(everywhere, range(40)):
        others = [other for other in regions[region_of[site]] if other != site]
        copies[site, table] = [site] + ([rng.choice(others)] if rng.random() < 0.3 else [])
    table_heat = list(itertools.accumulate(1 / (table + 1) ** 1.1 for table in range(40)))
    mean_core_s = shape.load * len(everywhere) * 9600 / (shape.per_minute / 60)
    next_shift = 1500.0

    for number, at in enumerate(arrivals(shape, seconds, rng)):
        if shape.storms and at > next_shift:
            heat = dict(zip(heat, rng.sample(list(heat.values()), len(heat)), strict=False))
            next_shift += 1500
        sun = [1 + shape.sun * math.sin(2 * math.pi * (at / 7200 + r / len(regions))) for r in range(len(regions))]
        home = regions[rng.choices(list(regions), sun)[0]]
        origin = rng.choice(home)
        is_global = rng.random() < shape.global_share
        pool = everywhere if is_global else home
        count = min(len(pool), rng.choices([2, 3, 4, 5, 6], [8, 6, 3, 2, 1])[0])
        read = sorted(pool, key=lambda site: rng.expovariate(heat[site]))[:count]

        size = min(rng.gauss(0, 1), 3.0)
        spread, centre, usual_s, stretch = (2.6, 3.1, 3, 2.1) if shape.long_tail else (1.5, 1.05, 25, 0.8)
        core_s = mean_core_s * math.exp(spread * size - centre)
        duration = usual_s * math.exp(stretch * size + rng.gauss(0, 0.4))
        duration = round(min(3600, max(0.08 * usual_s, duration)), 1)
        weights = [rng.expovariate(1) * heat[site] + 0.01 for site in read]
        joined = sorted(range(count), key=weights.__getitem__)[:2] if rng.random() < shape.join_share else []
        inputs = []
        for i, site in enumerate(read):
            table = rng.choices(range(40), cum_weights=table_heat)[0]
            work = core_s * weights[i] / sum(weights)
            gb = min(work / (shape.core_s_per_gb * math.exp(rng.gauss(0, 1))), duration * (0.5 if i in joined else 4))
            one: Json = {
                "name": f"{site}.t{table}",
                "sites": copies[site, table],
                "gb": max(0.001, round(gb, 3)),
                "cores": max(0.1, round(work / duration, 1)),
                "output_gb": round(gb * 0.02 * rng.random(), 4),
            }
            if i in joined:
                one |= {"splittable": False, "group": "join"}
            else:
                if rng.random() < 0.2:
                    one["splittable"] = False
                if table % 7 == 3:
                    one["allowed_sites"] = regions[region_of[site]]
            inputs.append(one)
        team = int(rng.paretovariate(1)) % 20
        query: Json = {
            "id": f"q{number}@{origin}",
            "tenant": f"team{team}",
            "duration_s": duration,
            "result_site": origin,
            "inputs": inputs,
        }
        runs = duration * math.exp(rng.gauss(-0.045, 0.3))
        if shape.long_tail:
            query["value"] = rng.choices([0.5, 1, 5], [2, 7, 1])[0]
            runs *= (1, 0.6, 1.8)[team % 3]
        yield {"at_s": round(at, 3), "runs_s": round(runs, 2), "query": query}


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__,
        epilog="\n".join(f"{name}: {shape.about}" for name, shape in SHAPES.items()),
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    parser.add_argument("name", choices=SHAPES)
    parser.add_argument("outdir", type=Path)
    parser.add_argument("--minutes", type=float, help="default: 120, or 20 for wide")
    parser.add_argument("--seed", type=int, default=1)
    args = parser.parse_args()
    shape, rng = SHAPES[args.name], random.Random(args.seed)
    minutes = args.minutes or (120 if shape.sites == 12 else 20)
    regions, links = estate(shape.sites, rng)
    topology = {
        "sites": [
            {"name": site, "region": region, "servers": 300, "cores_per_server": 32}
            for region, names in regions.items()
            for site in names
        ],
        "links": [dict(zip(("a", "b", "gbps", "usd_per_gb", "rtt_ms"), link, strict=False)) for link in links],
    }
    args.outdir.mkdir(parents=True, exist_ok=True)
    (args.outdir / "topology.json").write_text(json.dumps(topology, indent=1) + "\n")
    with (args.outdir / "trace.jsonl").open("w") as out:
        for line in trace(shape, regions, minutes * 60, rng):
            out.write(json.dumps(line, separators=(",", ":")) + "\n")


if __name__ == "__main__":
    main()
