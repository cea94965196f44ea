"""KJ5 and KJ6. The controller has a query admitted and billed, and then throws it away.

  billed_twice.py           a LimitRange gives the pod a memory request. Its tenant may spend $15, and the Job costs $10.
  billed_twice.py overhead  its RuntimeClass has an overhead
  billed_twice.py refused   a Job's grace period does not fit in max_run_s. Its tenant may spend $35.

CONTROL=1 leaves out the LimitRange or the overhead, or the refused Job.
"""

import time

from kit import *

REMOTE = "[{sites: [ams], gb: 500}]"  # $10 to read at fra


def bills(bed):
    return [one["decision"]["placement"]["usd"] for one in bed.history().values()]


def case(mode="limitrange"):
    tenant = {"name": "etl", "max_daily_usd": 15} | (
        {"max_daily_usd": 35, "max_run_s": 60} if mode == "refused" else {}
    )
    with Bed(topology(tenants=[tenant]), qps=200) as bed:
        bed.leader()
        one = job("report", 4, run_s=1, inputs=REMOTE, duration_s=600, max_usd=12)
        pod = one["spec"]["template"]["spec"]
        if mode == "limitrange":
            del pod["containers"][0]["resources"]["requests"]["memory"]
            limits = {"limits": [{"type": "Container", "defaultRequest": {"memory": "256Mi"}}]}
            if not CONTROL:
                bed.sure("POST", "/api/v1/namespaces/etl/limitranges", {"metadata": {"name": "all"}, "spec": limits})
        elif mode == "overhead":
            pod["runtimeClassName"] = "sandbox"
            overhead = {} if CONTROL else {"overhead": {"podFixed": {"cpu": "250m", "memory": "120Mi"}}}
            bed.sure(
                "POST",
                "/apis/node.k8s.io/v1/runtimeclasses",
                {"metadata": {"name": "sandbox"}, "handler": "kata", **overhead},
            )
        elif not CONTROL:
            slow = bed.create(job("slow-to-stop", 4, grace=60, inputs=REMOTE, duration_s=600))
            time.sleep(135)
            say(bed.events(slow), bills(bed))
            need(not bed.of(slow), "that Job to be refused")
        time.sleep(2)
        one = bed.create(one)
        done = until(lambda: "Complete" in bed.conditions(one), 40)
        say(bed.events(one))
        paid = bills(bed)
        seen = f"{len(bed.runs)} pods ran, the tenant was billed {paid}, and a Job of $10 {'completed' if done else 'never started'}."
        return bool(done) and sum(paid) < 10.5, seen


main(case)
