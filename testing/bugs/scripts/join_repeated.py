"""NEW5142. The runbook's two commands for a restore are "safe to repeat". CONTROL=1 runs them once."""

import time

from rig.api import mesh, pinned
from rig.kit import Kit
from rig.verdict import CONTROL, Verdict, main, need, until


def case() -> Verdict:
    with Kit() as c:
        topology = mesh(dict.fromkeys("abc", "eu"))
        hosts = {site: [f"127.0.0.{n + 1}"] for n, site in enumerate("abc")}
        archive = c.folder / "archive"
        archive.mkdir()
        c.take_steps(c.configure(topology, hosts, "--archive", f"file://{archive}", "--archive-grace", 10))
        need(c.ready(seconds=200), "the cluster to start")
        c.admit("first@a", pinned(1))
        need(until(lambda: list(archive.glob("*/all/*/*/newest/*")), 60), "the cell to archive")
        time.sleep(6)

        c.kill(*c.named(role="replica"))
        heir = c.folder / "heir.json"
        options = ("--archive", f"file://{archive}", "--out", heir, "--accept-data-loss")
        runs = []
        for _ in range(1 if CONTROL else 2):
            c.tollgate("cell", "restore", "all", *options, *c.access("a-agent-1"))
            runs.append(c.configure(topology, hosts, "--join", heir))
        # The runbook's `> steps` keeps only the last run's. Even one who has kept the first run's is no better off.
        for run in runs:
            c.take_steps(run)
        c.ready(seconds=60)
        status = c.sure("GET", "/v1/queries/first@a?timeout_s=3", seconds=15)[0]
        counts = [len(run.stdout.splitlines()) for run in runs]
        health = c.health(c.named(role="replica")[0])
        return status == 200, f"the runs printed {counts} steps. After all of them, first@a gets {status}. {health}"


main(case)
