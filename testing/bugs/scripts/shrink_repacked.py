"""LE3. A query with 24 unsplittable inputs drops one while its sites drain, and that shrink is refused.

Its old placement, less that input, would do. CONTROL=1 makes the inputs splittable.
"""

import itertools
import random

from rig.api import Json, estate, outcome, query
from rig.cluster import Local
from rig.verdict import CONTROL, Verdict, main, need

SITES = "abcdef"
TRIES = 120


def some_input(chance: random.Random) -> Json:
    sites = chance.sample(SITES, chance.choice([2, 3]))
    return {"sites": sites, "gb": chance.randint(10, 90), "cores": chance.randint(4, 48), "splittable": CONTROL}


def case() -> Verdict:
    chance, outcomes = random.Random(1), []
    topology = estate(dict.fromkeys(SITES, 200), [(a, b, 10, 0.02) for a, b in itertools.combinations(SITES, 2)])
    draining = {**topology, "sites": [{**site, "state": "draining"} for site in topology["sites"]]}
    with Local() as cluster:
        cluster.up(topology)
        cluster.submit("small", query(1, duration_s=600, lease_s=600))
        for n in range(TRIES):
            inputs = sorted((some_input(chance) for _ in range(24)), key=lambda one: one["cores"])
            body = {"duration_s": 600, "lease_s": 600, "value": 1000, "inputs": inputs}
            cluster.apply(topology)
            if outcome(cluster.submit(f"old{n}", body)) == "admit":
                cluster.apply(draining)
                outcomes.append(
                    outcome(cluster.submit(f"new{n}", {**body, "inputs": inputs[1:], "replaces": f"old{n}"}))
                )
                cluster.post(f"new{n}", "complete")
                cluster.post(f"old{n}", "complete")
    need(len(outcomes) >= TRIES / 2, "most queries to be admitted")
    return "no_capacity" not in outcomes, f"{outcomes.count('no_capacity')} of {len(outcomes)} shrinks got no_capacity"


main(case)
