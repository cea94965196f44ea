"""NEW5140. `up --archive` on a running cluster must reach its standbys too. CONTROL=1 restarts the standby by hand."""

import signal
import time

from rig.api import mesh, pinned
from rig.cluster import NO_WAN, ONE_CELL, Local
from rig.verdict import CONTROL, Verdict, main, need, until


def case() -> Verdict:
    with Local() as c:
        c.up(mesh(dict.fromkeys("abc", "eu")), *ONE_CELL, *NO_WAN, "--standbys", 1, "--replace-after", 20)
        (standby,) = c.named(role="standby")
        archive = c.folder / "archive"
        archive.mkdir()
        c.tollgate("up", "--dir", c.dir, "--archive", f"file://{archive}", "--archive-grace", 10)
        c.read_nodes(c.dir)
        if CONTROL:
            c.kill(standby, number=signal.SIGTERM)
            c.start(standby)
        c.admit("first@a", pinned(1))
        need(until(lambda: list(archive.glob("*/all/*/*/newest/*")), 60), "the cell to archive")

        # The preferred leader's machine dies, and the standby takes its place. Later it comes to lead.
        dead, *others = c.named(role="replica")
        c.kill(dead)
        need(until(lambda: c.metric(standby, "replica_votes"), 120, 1), "the standby to vote")
        voters = [standby, *others]
        for _ in range(10):
            need(c.ready(*voters), "the voters to be ready")
            time.sleep(3)
            (leader,) = need(until(lambda: [one for one in voters if c.metric(one, "replica_leads")], 60), "a leader")
            if leader == standby:
                break
            c.kill(leader, number=signal.SIGTERM)
            c.start(leader)
        need(leader == standby, "the standby to lead")

        keys = [f"job{n}@a" for n in range(10)]
        for key in keys:
            c.admit(key, pinned(1))
            c.post(key, "complete")
        time.sleep(25)
        need(c.metric(standby, "replica_leads"), "the standby to go on leading")
        problems = [one.get("message", one) for one in c.get("/v1/capacity")["problems"] if "archive" in str(one)]

        c.kill(*voters)
        c.tollgate("cell", "restore", "all", "--dir", c.dir, "--accept-data-loss")
        c.read_nodes(c.dir)
        need(c.sure("GET", "/v1/queries/first@a")[0] == 200, "the restored cell to answer")
        statuses = [c.sure("GET", f"/v1/queries/{key}")[0] for key in keys]
        return set(statuses) == {
            200
        }, f"IDs decided 25 s before the loss, with the store up, get {statuses}. {problems}"


main(case)
