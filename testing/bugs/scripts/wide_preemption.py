"""NEW5062. A wide preempted Job's pods are slow to stop. Run `testing/kubernetes/trial install` first.

CONTROL=1 asks for the same cores in 4 pods.
"""

import os
import sys
import time
from pathlib import Path

from rig.verdict import CONTROL, ROOT, Verdict, main, need, until

sys.path.insert(0, str(ROOT / "testing/kubernetes/jobs"))
from bed import Bed
from stops import take_cores, wide

CACHE = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache")


def case() -> Verdict:
    pods, cores = (4, 12.8) if CONTROL else (1024, 0.05)
    with Bed(next(CACHE.glob("tollgate/kubernetes-*/bin"))) as bed:
        bed.open()
        job = bed.create(wide("wide", pods, cores, at="fra", preemptible="true"))
        bed.started(job, pods)
        runs = bed.kubelets.of(job)
        need(all(run.outcome == "running" for run in runs), "all its pods to run")
        take_cores(bed, "urgent@fra", "fra")
        admitted = time.time()
        need(until(lambda: all(run.outcome == "stopped" for run in runs), 120), "its pods to stop")
        late_s = max(run.end for run in runs) - admitted
        return late_s < 5, f"the last of {pods} pods had gone {late_s:.1f} s after the urgent admission"


main(case)
