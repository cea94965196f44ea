"""HO5. A waiting `run` is killed and started again. The second gets the dead one admitted, and nobody runs the job.

The whole site is then held for all of lease_s. CONTROL=1 kills the leader too, which forgets the dead waiter.
"""

import time

from rig.api import estate, query
from rig.cluster import Local
from rig.verdict import CONTROL, Verdict, main, need, until
from rig.workspace import TOLLGATE

PEEK = "/v1/queries/nightly?peek=true"


def case() -> Verdict:
    with Local() as cluster:
        cluster.up(estate({"a": 100}))
        cluster.admit("full", query(100, lease_s=600))
        job = cluster.save("job.json", query(100, id="nightly", max_wait_s=600, lease_s=3600, value=100))
        mark = cluster.folder / "ran"
        command = TOLLGATE, "run", "--url", cluster.url(), job, "--", "touch", mark
        first = cluster.spawn("first", *command)
        need(until(lambda: cluster.call("GET", PEEK)[0] == 202, 90), "the first to wait")
        first.kill()
        leader = cluster.leader()
        if CONTROL:
            cluster.kill(leader)
        time.sleep(20)
        second = cluster.spawn("second", *command)
        time.sleep(15)
        need(second.poll() is None, "the second to wait")
        cluster.post("full", "complete")
        second.wait(90)
        need(CONTROL or not mark.exists() or cluster.leader() == leader, "a run with no election")
        lease = cluster.get(PEEK).get("lease", {}).get("state")
        return (
            lease != "held",
            f"`run` exited with {second.returncode}. The job ran: {mark.exists()}. Its lease: {lease}",
        )


main(case)
