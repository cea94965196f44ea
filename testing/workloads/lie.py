#!/usr/bin/env python3
"""Prints a trace in which one tenant misstates its deadlines. Score the replay against the true trace.

lie.py WORKLOAD batch0 short > lies.jsonl
bin/tollgate replay --topology WORKLOAD/topology.json --trace lies.jsonl --out DECISIONS --speeds SPEEDS
on_time.py score WORKLOAD DECISIONS SPEEDS --tenant batch0
"""

import argparse
import json
from collections.abc import Callable
from pathlib import Path

from on_time import lines_of
from score import Json

LONGEST_WAIT_S = 3600


def slack_s(query: Json) -> float:
    return float(query["finish_within_s"] - query["duration_s"])


def without_deadline(query: Json) -> Json:
    return {key: value for key, value in query.items() if key != "finish_within_s"}


LIES: dict[str, Callable[[Json], Json]] = {
    "shortest": lambda query: query | {"finish_within_s": query["duration_s"]},
    "short": lambda query: query | {"finish_within_s": query["duration_s"] + slack_s(query) / 2},
    "long": lambda query: query | {"finish_within_s": query["duration_s"] + slack_s(query) * 2},
    "rigid": lambda query: query | {"can_slow": False},
    "none": without_deadline,
    "waits": lambda query: without_deadline(query) | {"max_wait_s": min(LONGEST_WAIT_S, slack_s(query))},
    "waits-briefly": lambda query: (
        without_deadline(query) | {"max_wait_s": min(LONGEST_WAIT_S, query["duration_s"] / 3)}
    ),
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("workload", type=Path)
    parser.add_argument("tenant")
    parser.add_argument("lie", choices=LIES)
    args = parser.parse_args()
    for line in lines_of(args.workload / "trace.jsonl"):
        lies = line["query"].get("tenant") == args.tenant
        print(json.dumps(line | {"query": LIES[args.lie](line["query"])} if lies else line))


if __name__ == "__main__":
    main()
