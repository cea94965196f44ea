#!/usr/bin/env python3
"""Cuts a public trace down to the columns that real.py reads, and writes data/NAME.csv.gz beside this script.

docs/prices.md says where each original is. It may be gzipped.
"""

import argparse
import csv
import gzip
import hashlib
import io
import itertools
import sys
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path

Row = dict[str, object]


def alibaba(lines: Iterable[str]) -> Iterator[Row]:
    """The finished tasks of batch_task.csv. A job's tasks share a dataset, and 100 CPU units are a core."""
    tasks = [task for task in csv.reader(lines) if task[5] == "Terminated" and 0 < int(task[0]) < int(task[1])]
    for start, end, job, _, instances, _, cpu, *_ in sorted(tasks, key=lambda task: int(task[0])):
        cores = int(instances) * float(cpu or 0) / 100
        if cores > 0:
            yield {"at_s": start, "runs_s": int(end) - int(start), "cores": f"{cores:g}", "dataset": job}


def facebook(lines: Iterable[str]) -> Iterator[Row]:
    """Jobs that read the same path share a dataset."""
    paths: dict[str, int] = {}
    for _, at, _, read, shuffle, output, path, *_ in csv.reader(lines, delimiter="\t"):
        sizes = {"read_kb": read, "shuffle_kb": shuffle, "output_kb": output}
        yield {"at_s": at, "dataset": paths.setdefault(path, len(paths))} | {
            name: int(size) // 1000 for name, size in sizes.items()
        }


def standard_workload(lines: Iterable[str], count: int, by_partition: bool) -> Iterator[Row]:
    """The first jobs that ran and had a requested time, of a log in the Standard Workload Format."""
    jobs = (line.split() for line in lines if line.strip() and not line.lstrip().startswith(";"))
    usable = (job for job in jobs if min(int(job[3]), int(job[4]), int(job[8])) > 0)
    for job in itertools.islice(usable, count):
        row: Row = {"at_s": job[1], "runs_s": job[3], "asked_s": job[8], "cores": job[4], "user": job[11]}
        yield row | {"dataset": job[15]} if by_partition else row


# How each is read, and how the SHA-256 of the extract behind the documented figures begins.
TRACES: dict[str, tuple[Callable[[Iterable[str]], Iterator[Row]], str]] = {
    "alibaba": (alibaba, "1cc5e6deecf15baf"),
    "facebook": (facebook, "44d1f54140b71223"),
    "lcg": (lambda lines: standard_workload(lines, 80_000, by_partition=True), "f98646108096b50f"),
    "ctc": (lambda lines: standard_workload(lines, 21_000, by_partition=False), "811881d2a3171f3b"),
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("name", choices=TRACES)
    parser.add_argument("original", type=Path)
    parser.add_argument("--data", type=Path, default=Path(__file__).with_name("data"), help="the folder to write to")
    args = parser.parse_args()
    read, digest = TRACES[args.name]
    try:
        with gzip.open(args.original, "rt") if args.original.suffix == ".gz" else args.original.open() as lines:
            rows = list(read(lines))
    except (OSError, ValueError, IndexError) as fault:
        parser.error(f"{args.original} cannot be read as the {args.name} trace: {fault}")
    if not rows:
        parser.error(f"{args.original} has no usable job")
    text = io.StringIO()
    writer = csv.DictWriter(text, list(rows[0]), lineterminator="\n")
    writer.writeheader()
    writer.writerows(rows)
    extract = text.getvalue().encode()
    args.data.mkdir(parents=True, exist_ok=True)
    (args.data / f"{args.name}.csv.gz").write_bytes(gzip.compress(extract))
    print(f"{len(rows):,} jobs")
    if not hashlib.sha256(extract).hexdigest().startswith(digest):
        print(
            "This is not byte for byte the extract behind the documented figures, so yours may differ.", file=sys.stderr
        )


if __name__ == "__main__":
    main()
