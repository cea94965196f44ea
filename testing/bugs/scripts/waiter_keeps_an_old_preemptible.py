"""A waiting query is admitted under the `preemptible` that its tenant had when it arrived (NEW5103).

Give `off` or `on`, for how the setting changes. With CONTROL=1 the query arrives after the change.
"""

import time

from rig.api import estate, outcome, pinned
from rig.cluster import Local
from rig.verdict import CONTROL, Verdict, main, need


def case(change: str = "off") -> Verdict:
    def topology(preemptible: bool) -> dict:
        return estate({"a": 100}, tenants=[{"name": "etl", "preemptible": preemptible}])

    job = pinned(100, tenant="etl", max_wait_s=600, lease_s=60)
    with Local() as cluster:

        def ask() -> None:
            need(cluster.call("PUT", "/v1/queries/job@a?timeout_s=1", job)[0] == 202, "the job to wait")

        cluster.up(topology(change == "off"))
        cluster.admit("first@a", pinned(100, lease_s=600))
        if not CONTROL:
            ask()
        cluster.apply(topology(change == "on"))
        time.sleep(2)
        ask()
        cluster.post("first@a", "complete")
        record = cluster.submit("job@a", job)
        need(outcome(record) == "admit", f"the job to be admitted: {record}")
        cores = record["placement"]["reserved"]["millicores"].get("a", 0) / 1000
        rival = outcome(cluster.submit("rival@a", pinned(100)))
        return (
            (cores, rival) == ((100, "no_capacity") if change == "off" else (0, "admit")),
            f"with preemptible turned {change}, the job reserves {cores:.0f} cores, and a rival for them gets {rival}",
        )


main(case)
