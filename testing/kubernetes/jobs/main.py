"""Runs the trial that testing/kubernetes/trial names, and judges its record."""

import os
import signal
import sys
import time
import traceback
from collections import Counter
from collections.abc import Callable
from functools import partial
from pathlib import Path

import backlog
import cases
import crowd
import stops
from bed import Bed
from checker import grouped, missed_faults, peak, violations

Step = Callable[[Bed], None]


def steps_of(names: list[str]) -> dict[str, Step]:
    single: dict[str, Step] = {case.__name__: case for case in (*cases.ALL, *stops.ALL)}
    short = {case.__name__: case for case in (*stops.SHORT, *cases.SHORT)}
    modes: dict[str, dict[str, Step]] = {
        "short": {"100 Jobs": partial(crowd.run, count=100, faults=crowd.SHORT), **short},
        "full": {"1,000 Jobs": partial(crowd.run, count=1000, faults=crowd.FULL), **single},
        "backlog": {"backlog": backlog.run},
        **{name: {name: case} for name, case in single.items()},
    }
    if unknown := [name for name in names if name not in modes]:
        sys.exit(f"{unknown[0]} is unknown. Choose from: {', '.join(modes)}.")
    return {title: step for name in names for title, step in modes[name].items()}


def judge(bed: Bed) -> list[str]:
    record = bed.record()
    access = ("--ca", bed.kit / "authority.pem", "--token-file", bed.kit / "operator.token")
    audit = bed.tollgate("audit", "--dir", bed.kit, *access, check=False)
    print(audit.stdout, audit.stderr)
    endings = dict(Counter(lease.cause for lease in record.leases.values()))
    print(f"{len(record.jobs)} Jobs ran {len(record.runs)} pods under {len(record.leases)} leases: {endings}.")
    if early := sorted(round(lease.dated_early_s) for lease in record.leases.values() if lease.dated_early_s):
        print(f"These releases were first read so many seconds after their dates: {early}.")
    for site, runs in sorted(grouped(record.runs, lambda run: run.site).items()):
        reserved = [run for run in runs if run.query not in record.leases or not record.leases[run.query].preemptible]
        print(f"{site} ran at most", {name: peak(reserved, name) for name in record.capacity}, "of", record.capacity)
    found = violations(record) + ["the audit"] * (audit.returncode != 0)
    if found or not any(run.outcome == "succeeded" for run in record.runs):
        return found
    return [f"MISSED {fault}" for fault in missed_faults(record)]


def main(programs: str, *names: str) -> int:
    steps = steps_of(list(names))
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    with Bed(Path(programs)) as bed:
        try:
            for title, step in {"The set-up": Bed.open, **steps}.items():
                start = time.monotonic()
                step(bed)
                print(f"{time.monotonic() - start:4.0f} s  {title.replace('_', ' ')}")
            failures = judge(bed)
        except Exception:
            failures = [traceback.format_exc()]
        for failure in failures[:20]:
            print("FAILED:", failure)
        for log in bed.folder.glob("controller-*.log") if failures else ():
            print(f"The end of {log.name}:", *log.read_text().splitlines()[-15:], sep="\n")
    print("The trial failed." if failures else "Every check holds, and the checker caught each planted fault.")
    return int(bool(failures))


# The kubelets' threads would go on calling a server that has gone.
os._exit(main(*sys.argv[1:]))
