"""Reports after a week's outage, after one that leaves the date in doubt, and under a founder whose date is behind.

Give `outage` (NEW2483), `doubt` (NEW2310), `undated` or `founder` (NEW2493). It needs libfaketime.
"""

import json
import shutil
import time
from datetime import datetime, timezone
from pathlib import Path

from rig.api import Json, mesh, pinned
from rig.cluster import Local
from rig.verdict import Verdict, main, need, until

HOUR, DAY = 3600, 86400


class Clocked(Local):
    """Each node's date is off by its own number of seconds. Monotonic clocks stay true."""

    def begin(self) -> None:
        self.up(mesh(dict.fromkeys("ab", "r")))
        self.replicas, self.everyone = self.named(role="replica"), list(self.nodes)

    def agents(self, site: str) -> list[str]:
        return self.named(role="agent", site=site)

    def set_date(self, ahead_s: int, nodes: list[str]) -> None:
        for node in nodes:
            self.save("draft", f"{ahead_s:+d}\n").rename(self.folder / f"{node}.date")

    def start_at(self, ahead_s: int, nodes: list[str]) -> None:
        library = need(
            next(Path("/usr/lib").glob("**/faketime/libfaketimeMT.so.1"), None),
            "libfaketime",
        )
        self.set_date(ahead_s, nodes)
        plain = self.environment
        for node in nodes:
            self.environment = plain | {
                "LD_PRELOAD": str(library),
                "FAKETIME_TIMESTAMP_FILE": str(self.folder / f"{node}.date"),
                "FAKETIME_CACHE_DURATION": "1",
                "FAKETIME_DONT_FAKE_MONOTONIC": "1",
                "FAKETIME_FORCE_MONOTONIC_FIX": "0",
            }
            self.start(node)
        self.environment = plain

    def run_one(self) -> None:
        self.post(
            need(self.admit_any("a", pinned(1), seconds=120), "an admission"),
            "complete",
        )

    def await_date(self, ahead_s: int) -> None:
        def is_there() -> bool:
            now = datetime.fromisoformat(self.get("/v1/events?limit=1")["now"].replace("Z", "+00:00"))
            return abs(now.timestamp() - time.time() - ahead_s) < 60

        need(until(is_there, 120), f"the cell's date to be {ahead_s} s ahead")

    def usage(self, ahead_s: int | None = None) -> Json:
        """Of all time, or from half an hour before that date."""
        start = datetime.fromtimestamp(0 if ahead_s is None else time.time() + ahead_s - 1800, timezone.utc)
        words = (
            "--by",
            "tenant",
            "--json",
            "--from",
            start.isoformat(timespec="seconds"),
        )
        return json.loads(self.tollgate("usage", "--url", self.url(), *words).stdout)

    def trace(self) -> list[Json]:
        self.tollgate(
            "history",
            "--url",
            self.url(),
            "--from",
            "2000-01-01",
            "--out",
            self.folder / "trace.jsonl",
        )
        return [json.loads(line) for line in (self.folder / "trace.jsonl").read_text().splitlines()]


def admitted(report: Json) -> tuple[int, int]:
    """The dated queries, and the undated."""
    dated, undated = (sum(row["admitted"] for row in report.get(rows, [])) for rows in ("rows", "undated"))
    return dated, undated


def outage(cluster: Clocked) -> Verdict:
    cluster.begin()
    key = need(cluster.admit_any("a", pinned(10, lease_s=600)), "an admission")
    cluster.kill(*cluster.everyone)
    cluster.start_at(7 * DAY, cluster.everyone)
    cluster.await_date(7 * DAY)
    cluster.post(key, "complete")
    used_s = sum(row["core_hours"] for row in cluster.usage()["rows"]) * HOUR / 10
    runs_s = cluster.trace()[0]["runs_s"]
    return (
        600 <= used_s < 900 and abs(used_s - runs_s) < 2,
        f"a lease of 600 s counts for {used_s:.0f} s in usage, and {runs_s:.0f} s in history",
    )


def doubt(cluster: Clocked, outages: int = 1) -> Verdict:
    """Site b comes back with its old date, and the replicas with one that is two hours ahead."""
    cluster.begin()
    cluster.run_one()
    ahead_s = 0
    for _ in range(outages):
        cluster.kill(*cluster.everyone)
        ahead_s += 36 * HOUR
        cluster.start_at(ahead_s + 2 * HOUR, cluster.replicas)
        cluster.start_at(ahead_s, cluster.agents("a"))
        cluster.start_at(0, cluster.agents("b"))
        cluster.run_one()
    meanwhile = admitted(cluster.usage())
    cluster.set_date(ahead_s, cluster.agents("b"))
    cluster.await_date(ahead_s)
    seen = (
        meanwhile,
        admitted(cluster.usage()),
        admitted(cluster.usage(ahead_s))[0],
        len(cluster.trace()),
    )
    print(cluster.tollgate("usage", "--url", cluster.url(), "--by", "tenant").stdout)
    return (
        seen == ((1, outages), (2, outages - 1), 1, 2),
        "dated and undated in the doubt: {}, and after it: {}. The last half hour has {}, and history {}".format(*seen),
    )


def founder(cluster: Clocked) -> Verdict:
    cluster.begin()
    # `up` gives every node one date, so the cell is founded again.
    cluster.kill(*cluster.everyone)
    for ticket in (cluster.dir / "config").glob("*.found"):
        ticket.unlink()
    for replica in cluster.replicas:
        shutil.rmtree(cluster.data(replica))
        (cluster.dir / f"config/{replica}.found").touch()
    wrong = cluster.replicas + cluster.agents("a")
    cluster.start_at(-30 * DAY, wrong)
    cluster.start_at(0, cluster.agents("b"))
    cluster.run_one()
    cluster.kill(leader := cluster.leader())
    cluster.start_at(-30 * DAY, [leader])
    for ahead_s in -DAY, 0:
        cluster.run_one()
        cluster.set_date(ahead_s, wrong)
        time.sleep(5)  # So that the cell sees two steps.
    cluster.await_date(0)
    cluster.run_one()
    today = admitted(cluster.usage(0))
    return today == (
        4,
        0,
    ), f"of 4 queries, the last half hour has {today[0]} dated and {today[1]} undated"


def case(name: str) -> Verdict:
    with Clocked() as cluster:
        cases = {
            "outage": outage,
            "doubt": doubt,
            "undated": lambda same: doubt(same, 2),
            "founder": founder,
        }
        return cases[name](cluster)


main(case)
