"""NEW5141. A restored cell first starts while the archive's share is not mounted. CONTROL=1 has it mounted."""

import time

from rig.api import mesh, pinned
from rig.kit import Kit
from rig.verdict import CONTROL, Verdict, main, need, until


def case() -> Verdict:
    with Kit() as c:
        topology = mesh(dict.fromkeys("abc", "eu"))
        hosts = {site: [f"127.0.0.{n + 1}"] for n, site in enumerate("abc")}
        mount, share = c.folder / "archive", c.folder / "share"
        mount.mkdir()
        c.take_steps(c.configure(topology, hosts, "--archive", f"file://{mount}", "--archive-grace", 20))
        need(c.ready(seconds=200), "the cluster to start")
        c.admit("first@a", pinned(1))
        need(until(lambda: list(mount.glob("*/all/*/*/newest/*")), 60), "the cell to archive")
        time.sleep(6)

        c.kill(*c.named(role="replica"))
        heir = c.folder / "heir.json"
        options = ("--archive", f"file://{mount}", "--out", heir, "--accept-data-loss")
        c.tollgate("cell", "restore", "all", *options, *c.access("a-agent-1"))
        if not CONTROL:  # The new machines have the mount point, but not yet the share.
            mount.rename(share)
            mount.mkdir()
        c.take_steps(c.configure(topology, hosts, "--join", heir))
        ready = c.ready(seconds=90)
        time.sleep(15)
        before = c.call("GET", "/v1/queries/first@a?timeout_s=3")
        print("Ready:", ready, "Problems:", c.call("GET", "/v1/capacity")[1].get("problems"), "Old ID:", before)

        if not CONTROL:  # The operator mounts the share.
            mount.rename(c.folder / "hidden")
            share.rename(mount)
        time.sleep(30)
        old = c.sure("GET", "/v1/queries/first@a?timeout_s=3", seconds=20)
        new = c.sure("PUT", "/v1/queries/new@a:1?timeout_s=3", pinned(1), seconds=20)
        problems = c.call("GET", "/v1/capacity")[1].get("problems")
        return old[0] == new[
            0
        ] == 200, f"with the share mounted, an old ID gets {old[0]}, and a new one {new}. {problems}"


main(case)
