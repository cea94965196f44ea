#!/usr/bin/env python3
"""Maps a real trace on to make.py's 12 sites, and writes OUTDIR/topology.json and OUTDIR/trace.jsonl.

Arrivals, durations, sizes, users and datasets are the trace's (see extract.py), each scaled by one factor. The seed
draws only where each dataset's 2 to 6 partitions and their copies lie, where its results go, and which queries join.
"""

import argparse
import csv
import gzip
import json
import math
import random
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from make import TALLOWMERE_LINKS, TALLOWMERE_REGIONS, Json

MOST_CORES = 4800  # half a site. With the next two caps, it lets every query fit on an idle estate.
MOST_JOINED_GB_PER_S = 0.5  # for each of the two joined inputs
MOST_OUTPUT_GB_PER_S = 0.25  # for the whole query
SHORTEST_S, LONGEST_S = 1, 3600
OUTPUT_SHARE = 0.01  # of what is read, if the trace does not say
COPY_SHARE = 0.3


@dataclass(frozen=True)
class Shape:
    about: str
    squeeze: float  # arrival times are divided by this
    shrink: float  # running and requested times are divided by this
    widen: float  # the trace's sizes, in cores or bytes, are multiplied by this
    core_s_per_gb: float = 300  # lower makes work dearer to move. It gives the bytes from the work, or the reverse.
    global_share: float = 0.35  # datasets that reach beyond one region
    join_share: float = 0.3


SHAPES = {
    "alibaba": Shape("Alibaba's batch tasks: most are tiny, and come in bursts", 6, 1, 0.6),
    "facebook": Shape("Facebook's Hadoop jobs: their real bytes fill the links", 24, 1, 20, 5, 0.9, 0.9),
    "lcg": Shape("a physics grid: like-sized jobs in batches, with wild estimates", 48, 48, 60),
    "ctc": Shape("Cornell's cluster: under 60 queries a minute, each large for a site", 360, 120, 120),
    "facebook-light": Shape("a few large jobs on a mostly idle estate: the bill is the test", 4, 5, 3, 300, 0.1, 0.05),
}


@dataclass(frozen=True)
class Job:
    at_s: float
    runs_s: float
    planned_s: float
    cores: float
    gb: float
    output_gb: float
    tenant: str
    dataset: str


@dataclass(frozen=True)
class Layout:
    result_site: str
    partitions: list[tuple[float, list[str]]]  # the share of the dataset and its copies, smallest first


def bounded(seconds: float) -> float:
    return round(min(LONGEST_S, max(SHORTEST_S, seconds)), 2)


def jobs(shape: Shape, file: Path) -> Iterator[Job]:
    """Without a requested time, the plan is the real time to the nearest power of two."""
    with gzip.open(file, "rt") as text:
        rows = list(csv.DictReader(text))
    for row in rows:
        has_bytes = "read_kb" in row
        if has_bytes:  # such a trace has no times or cores, so they are modelled from the bytes
            read, shuffle, output = (shape.widen * int(row[f"{x}_kb"]) / 1e6 for x in ("read", "shuffle", "output"))
            core_s = 10 + (read + shuffle + output) * shape.core_s_per_gb
            seconds = 5 + core_s**0.4
            cores = core_s / seconds
        else:
            seconds, cores = float(row["runs_s"]), shape.widen * float(row["cores"])
        runs = bounded(seconds / shape.shrink)
        planned = bounded(float(row["asked_s"]) / shape.shrink if "asked_s" in row else 2 ** round(math.log2(runs)))
        cores = min(MOST_CORES, cores)
        if not has_bytes:  # from the planned time, so that the bytes do not give the real time away
            read = cores * planned / shape.core_s_per_gb
            output = read * OUTPUT_SHARE
        at = (int(row["at_s"]) - int(rows[0]["at_s"])) / shape.squeeze
        tenant = f"user{row['user']}" if "user" in row else "default"
        output = min(output, MOST_OUTPUT_GB_PER_S * planned)
        yield Job(at, runs, planned, cores, read, output, tenant, f"d{row.get('dataset') or row['user']}")


def layout(shape: Shape, rng: random.Random) -> Layout:
    """As in make.py, a region's first sites hold the most."""
    region_of = {site: names for names in TALLOWMERE_REGIONS.values() for site in names}
    heat = {site: 1 / (names.index(site) + 1) ** 0.8 for site, names in region_of.items()}
    result_site = rng.choice(list(region_of))
    pool = list(region_of) if rng.random() < shape.global_share else region_of[result_site]
    count = rng.choices([2, 3, 4, 5, 6], [8, 6, 3, 2, 1])[0]
    sites = sorted(pool, key=lambda site: rng.expovariate(heat[site]))[:count]
    weights = [rng.expovariate(1) * heat[site] + 0.01 for site in sites]
    partitions = []
    for site, weight in zip(sites, weights, strict=False):
        others = [other for other in region_of[site] if other not in sites]
        copies = [site, rng.choice(others)] if others and rng.random() < COPY_SHARE else [site]
        partitions.append((weight / sum(weights), copies))
    return Layout(result_site, sorted(partitions))


def trace(shape: Shape, file: Path, rng: random.Random) -> Iterator[Json]:
    layouts: dict[str, Layout] = {}
    for number, job in enumerate(jobs(shape, file)):
        if job.dataset not in layouts:
            layouts[job.dataset] = layout(shape, rng)
        where, joins = layouts[job.dataset], rng.random() < shape.join_share
        inputs = []
        for i, (share, copies) in enumerate(where.partitions):
            joined = joins and i < 2
            gb = min(job.gb * share, MOST_JOINED_GB_PER_S * job.planned_s if joined else math.inf)
            one: Json = {
                "name": f"{job.dataset}.{copies[0]}",
                "sites": copies,
                "gb": max(0.001, round(gb, 3)),
                "cores": max(0.1, round(job.cores * share, 1)),
                "output_gb": round(job.output_gb * share, 4),
            }
            inputs.append(one | {"splittable": False, "group": "join"} if joined else one)
        query = {
            "id": f"q{number}@{where.result_site}",
            "tenant": job.tenant,
            "duration_s": job.planned_s,
            "result_site": where.result_site,
            "inputs": inputs,
        }
        yield {"at_s": round(job.at_s, 3), "runs_s": job.runs_s, "query": query}


def main(shapes: dict[str, Shape], data: Path) -> None:
    parser = argparse.ArgumentParser(
        description=__doc__,
        epilog="\n".join(f"{name}: {shape.about}" for name, shape in shapes.items()),
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    parser.add_argument("name", choices=shapes)
    parser.add_argument("outdir", type=Path)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--data", type=Path, default=data, help="the folder of traces (default: data, beside this)")
    args = parser.parse_args()
    file = args.data / f"{args.name.partition('-')[0]}.csv.gz"
    if not file.is_file():
        parser.error(f"{file} is missing")
    topology = {
        "sites": [
            {"name": site, "region": region, "servers": 300, "cores_per_server": 32}
            for region, names in TALLOWMERE_REGIONS.items()
            for site in names
        ],
        "links": [
            dict(zip(("a", "b", "gbps", "usd_per_gb", "rtt_ms"), link, strict=False)) for link in TALLOWMERE_LINKS
        ],
    }
    args.outdir.mkdir(parents=True, exist_ok=True)
    (args.outdir / "topology.json").write_text(json.dumps(topology, indent=1) + "\n")
    with (args.outdir / "trace.jsonl").open("w") as out:
        for line in trace(shapes[args.name], file, random.Random(args.seed)):
            out.write(json.dumps(line, separators=(",", ":")) + "\n")


if __name__ == "__main__":
    main(SHAPES, Path(__file__).with_name("data"))
