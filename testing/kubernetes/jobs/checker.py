"""Compares what the pods did with the cells' histories. It asks the controller nothing. All times are one machine's."""

import copy
import math
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field, replace
from datetime import datetime

from rig.api import Json

DATES_DIFFER_S = 0.02
"""A cell's date follows its leader's clock, in whole milliseconds."""

LONG_SILENCE_S = 10
"""After a longer time with no leader, a cell can date its first events at the start of that time."""


@dataclass
class Run:
    """One pod's time on a node."""

    pod: str
    job: str
    tenant: str
    site: str
    query: str
    needs: dict[str, float]
    start: float
    end: float = math.inf
    outcome: str = "running"


@dataclass
class Lease:
    tenant: str
    site: str
    holds: dict[str, float]
    preemptible: bool
    start: float
    ends: list[float] = field(default_factory=list)
    cause: str = ""
    dated_early_s: float = 0

    def release(self, dated: float, seen: float) -> None:
        """If it was first read long after its date, it came at some time between the two."""
        self.dated_early_s = seen - dated if seen - dated > LONG_SILENCE_S else 0
        self.ends.append(dated + self.dated_early_s)


@dataclass
class Expected:
    """How many of a Job's pods must succeed, and how many may start."""

    successes: int
    starts: float


@dataclass
class Record:
    capacity: dict[str, float]
    jobs: dict[str, Expected]
    runs: list[Run]
    leases: dict[str, Lease]
    cancelled_by_hand: set[str]
    """Their releases are in the history at once, while their room is kept until the holder has stopped."""
    ended_in_silence: set[str]
    """They were held when their cell was frozen, and their pods ended before it woke. So no date is needed."""


def leases_of(events: Iterable[Json], seen: dict[str, float]) -> dict[str, Lease]:
    """`seen` says when each release could first be read."""
    leases: dict[str, Lease] = {}
    for event in events:
        whole, _, fraction = event["time"].rstrip("Z").partition(".")
        when = datetime.fromisoformat(whole + "+00:00").timestamp() + float(f"0.{fraction}0")
        if event["type"] == "admit":
            query, placement = event["query"], event["decision"]["placement"]
            site = placement["parts"][0]["site"]
            reserved = placement["reserved"]
            preemptible = "preemptible" in placement
            cores = query["inputs"][0]["cores"] if preemptible else reserved["millicores"][site] / 1000
            holds = {"cores": cores, **reserved.get("resources", {}).get(site, {})}
            leases[event["id"]] = Lease(query["tenant"], site, holds, preemptible, when)
        elif event["type"] == "release":
            lease = leases[event["id"]]
            lease.release(when, seen.get(event["id"], when))
            lease.cause = event["cause"]
    return leases


def grouped(runs: Iterable[Run], key: Callable[[Run], str]) -> dict[str, list[Run]]:
    groups = defaultdict(list)
    for run in runs:
        groups[key(run)].append(run)
    return groups


def peak(runs: Iterable[Run], resource: str) -> float:
    steps = [step for run in runs for step in ((run.start, run.needs[resource]), (run.end, -run.needs[resource]))]
    most = now = 0.0
    for _, change in sorted(steps):
        now += change
        most = max(most, now)
    return round(most, 6)


def each_runs_once(record: Record) -> Iterator[str]:
    by_job = grouped(record.runs, lambda run: run.job)
    for job in by_job.keys() | record.jobs.keys():
        expected, runs = record.jobs.get(job, Expected(0, 0)), by_job[job]
        successes = sum(run.outcome == "succeeded" for run in runs)
        if successes < expected.successes:
            yield f"lost: {successes} of the {expected.successes} pods of {job} succeeded"
        if successes > expected.successes or len(runs) > expected.starts:
            yield f"run twice: {job} had the pods {[run.outcome for run in runs]}"
        if any(a.query != b.query and a.start <= b.start < a.end for a in runs for b in runs):
            yield f"run twice: two attempts of {job} ran at once"


def no_site_is_overbooked(record: Record) -> Iterator[str]:
    for site, runs in grouped(record.runs, lambda run: run.site).items():
        reserved = [run for run in runs if not (run.query in record.leases and record.leases[run.query].preemptible)]
        for resource, capacity in record.capacity.items():
            if (most := peak(reserved if resource == "cores" else runs, resource)) > capacity:
                yield f"overbooked: {site} ran {most} {resource}, and has {capacity}"


def each_pod_has_a_lease(record: Record) -> Iterator[str]:
    for query, runs in grouped(record.runs, lambda run: run.query).items():
        lease = record.leases.get(query)
        if lease is None:
            yield f"no lease: a pod of {runs[0].job} ran under '{query}'"
            continue
        end = math.inf if query in record.cancelled_by_hand else min(lease.ends, default=math.inf)
        for run in runs:
            if (run.site, run.tenant) != (lease.site, lease.tenant) or run.job not in query:
                yield f"misplaced: {run} ran under {lease}"
            if run.start < lease.start - DATES_DIFFER_S or run.end > end + DATES_DIFFER_S:
                yield f"no lease: {run} was outside {lease}"
            elif run.end > end - lease.dated_early_s + DATES_DIFFER_S and query not in record.ended_in_silence:
                yield f"undecided: {run} ended after the date of the release of {lease}, and before that was read"
        for resource in record.capacity:
            if peak(runs, resource) > lease.holds.get(resource, 0):
                yield f"too large: the pods of {query} used {peak(runs, resource)} {resource} of {lease.holds}"


def each_lease_ends_once(record: Record) -> Iterator[str]:
    for query, lease in record.leases.items():
        if len(lease.ends) != 1:
            yield f"not released once: {query} ended at {lease.ends}"


def violations(record: Record) -> list[str]:
    checks = (each_runs_once, no_site_is_overbooked, each_pod_has_a_lease, each_lease_ends_once)
    return [found for check in checks for found in check(record)]


def missed_faults(sound: Record) -> list[str]:
    """Plants each fault in a copy of a real, sound record, and names those that the checker does not find."""
    index = next(
        n
        for n, run in enumerate(sound.runs)
        if run.outcome == "succeeded"
        and not sound.leases[run.query].preemptible
        and run.query not in sound.cancelled_by_hand | sound.ended_in_silence
    )
    run = sound.runs[index]
    crowd = [replace(run, pod=f"extra-{n}") for n in range(int(sound.capacity["cores"] / run.needs["cores"]))]

    def release_early(record: Record, read_after_s: float) -> None:
        lease = record.leases[run.query]
        lease.ends.clear()
        lease.release(run.end - 0.1, run.end - 0.1 + read_after_s)

    faults: list[tuple[str, Callable[[Record], object]]] = [
        ("run twice", lambda record: record.runs.append(replace(run, start=run.end, end=run.end))),
        ("lost", lambda record: record.runs.pop(index)),
        ("overbooked", lambda record: record.runs.extend(crowd)),
        ("no lease", lambda record: record.leases.pop(run.query)),
        ("no lease", lambda record: release_early(record, 1)),
        ("undecided", lambda record: release_early(record, LONG_SILENCE_S + 1)),
        ("no lease", lambda record: setattr(record.leases[run.query], "start", run.start + 0.1)),
        ("misplaced", lambda record: setattr(record.runs[index], "site", "elsewhere")),
        ("misplaced", lambda record: setattr(record.leases[run.query], "tenant", "another")),
        ("too large", lambda record: record.leases[run.query].holds.update(cores=run.needs["cores"] / 2)),
        ("not released once", lambda record: record.leases[run.query].ends.clear()),
    ]
    missed = []
    for number, (name, plant) in enumerate(faults):
        record = copy.deepcopy(sound)
        plant(record)
        if not any(found.startswith(name) for found in violations(record)):
            missed.append(f"the planted fault {number}, '{name}'")
    return missed
