"""KJ10. On Kubernetes 1.32.0 to 1.34.1, a Job that was stopped once never runs again, and holds its room for ever.

KUBE_PROGRAMS names a folder with etcd and the programs of such a release (conda-forge has 1.34.0).
CONTROL=1 never stops the Job.
"""

import time

from kit import *


def case():
    with Bed(outage=20, qps=200) as bed:
        bed.leader()
        version = bed.sure("GET", "/version")["gitVersion"]
        one = bed.create(job("report", 64, grace=2, stop_s=2))
        run = bed.started(one)[0]
        if not CONTROL:
            bed.gate("POST", f"/v1/queries/{run.query}/cancel")
            need(until(lambda: run.outcome == "stopped", 40), "the Job to be stopped")
        runs = until(lambda: bed.running(one), 100)
        held = [key for key, admitted in bed.history().items() if "to" not in admitted]
        say(bed.events(one), bed.conditions(one))
        return bool(
            runs
        ) or not held, f"on {version}, {len(runs or [])} of its pods run, and it holds {len(held)} leases."


main(case)
