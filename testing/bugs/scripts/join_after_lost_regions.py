"""NEW5143. A restore of a cluster that has `--survive region`. CONTROL=1 leaves that option out."""

import time

from rig.api import mesh, pinned
from rig.kit import Kit
from rig.verdict import CONTROL, Verdict, main, need, until


def case() -> Verdict:
    with Kit() as c:
        topology = mesh({"a": "eu", "b": "us", "c": "ap"})
        hosts = {site: [f"127.0.0.{n + 1}"] for n, site in enumerate("abc")}
        archive = c.folder / "archive"
        archive.mkdir()
        options = ("--cells", 2, "--archive", f"file://{archive}", "--archive-grace", 10)
        c.take_steps(c.configure(topology, hosts, *options, *(() if CONTROL else ("--survive", "region"))))
        need(c.ready(seconds=240), "the cluster to start")
        c.admit("first@a", pinned(1))
        need(
            until(lambda: len({one.parts[-5] for one in archive.glob("*/*/*/*/newest/*")}) == 2, 60), "both to archive"
        )
        time.sleep(6)

        # Such a cell is lost only with two regions, and then so is every other cell.
        c.kill(*c.named(role="replica"))
        lost, heir = c.nodes["a-agent-1"]["cell"], c.folder / "heir.json"
        options = ("--archive", f"file://{archive}", "--out", heir, "--all-cells-lost", "--accept-data-loss")
        c.tollgate("cell", "restore", lost, *options, *c.access("a-agent-1"))
        refusals = []
        for advised in (), ("--survive", "site"):
            joined = c.configure(topology, hosts, "--join", heir, *advised)
            if joined.returncode == 0:
                c.take_steps(joined)
                status = c.sure("GET", "/v1/queries/first@a?timeout_s=3", seconds=150)[0]
                return status == 200, f"first@a gets {status}"
            refusals.append(joined.stderr)
        return (
            False,
            f"after the fence, `configure --join` says: {refusals[0]} With `--survive site` it says: {refusals[1]}",
        )


main(case)
