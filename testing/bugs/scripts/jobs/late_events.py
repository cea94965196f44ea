"""KJ11. A waiting Job is told nothing for minutes, while the controller writes old events for Jobs that are gone.

Each call to the API server takes 200 ms. CONTROL=1 leaves out the 400 earlier Jobs.
"""

import time

from kit import *


def case():
    with Bed(qps=500) as bed:
        copy = bed.leader(proxied=True)
        bed.started(bed.create(job("blocker", 64)))
        copy.proxies[0].delay_s = 0.2
        if not CONTROL:
            with ThreadPoolExecutor(8) as threads:
                list(threads.map(lambda n: bed.create(job(f"old-{n}", 8, ns="ml")), range(400)))

            def waiting():
                return bed.gate("GET", "/v1/queries?state=waiting&limit=1000")[1]["queries"]

            need(until(lambda: len(waiting()) == 400, 120, 2), "the Jobs to wait")
            time.sleep(8)
            bed.sure("DELETE", "/apis/batch/v1/namespaces/ml/jobs", {"propagationPolicy": "Background"})
        one = bed.create(job("new", 8))
        began = time.time()
        told = until(lambda: bed.events(one), 150, 1)
        took = time.time() - began
        return took < 30, f"the only waiting Job was told {told or 'nothing'} after {took:.0f} s."


main(case)
