"""A holder's life, as one table for the Java client, the Python client and `run`, each a process beside real nodes.

No work outlives its lease, no lease outlives its holder, no loss is hidden, and there is one holder at a time.
"""

import json
import os
import select
import shlex
import signal
import subprocess
import sys
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from typing import Any
from unittest.mock import ANY

import pytest
from conftest import LONGEST_WAIT_S, TOLLGATE, lives, until

from tollgate import Client, Query

HOLDERS = Path(__file__).parent / "holders"
SITES = {"java": "fra", "python": "ams", "run": "lon"}
LONG_S, SHORT_S = 3000, 30

# The steps are methods of Life. "fails" means a status other than 0. A short lease is one that has to run out.
CASES = {
    "its work ends": (LONG_S, "start works finish succeeds", "completed"),
    "it waits for room": (LONG_S, "fill start waits free works finish succeeds", "completed"),
    "it is stopped": (LONG_S, "start works stop fails", "cancelled"),
    "it is stopped while it waits": (LONG_S, "fill start waits stop fails", "rejected"),
    "it is cancelled and ends before it renews": (LONG_S, "start works cancel finish fails", "cancelled"),
    "it is cancelled and works on": (SHORT_S, "start works cancel fails", "cancelled"),
    "its room is kept until it has stopped": (LONG_S, "start works cancel room_is_kept stop fails fill", "cancelled"),
    "another completes it": (LONG_S, "start works complete room_is_kept stop fails fill", "completed"),
    "it is frozen past its lease": (SHORT_S, "start works freeze expires finish thaw fails", "expired"),
    "its machine is suspended past its lease": (LONG_S, "may_suspend start works suspend fails", ANY),
    "it is frozen, and its machine is suspended":
        (LONG_S, "may_suspend start works freeze suspend watchdog_acts thaw fails", ANY),
    "a twin comes": (LONG_S, "start works start fails finish succeeds", "completed"),
    "a twin is stopped": (LONG_S, "fill start waits start joins stop fails free works finish succeeds", "completed"),
    "another resumes it": (SHORT_S, "start works resume works_alone finish succeeds fails", "completed"),
    "it is stopped before it hears of a resume": (LONG_S, "start works take_over stop fails may_start", "held"),
    "its work ends before it hears of a resume": (LONG_S, "start works take_over finish fails may_start", "held"),
    "another replaces it": (LONG_S, "start works replace room_is_kept stop fails fill", "completed"),
    "it was only submitted, and another resumes it": (LONG_S, "submit take_over", "held"),
    "it dies while it waits, and another resumes it":
        (SHORT_S, "fill start waits resume joins kill_first free works finish succeeds", "completed"),
}  # fmt: skip


class Life:
    """One query. Its steps act on the latest of its holders that has not been seen to end."""

    def __init__(self, kind: str, url: str, folder: Path, classes: Path, lease_s: float, stack: ExitStack) -> None:
        self.kind, self.url, self.classes, self.stack = kind, url, classes, stack
        self.client = Client(url, patience_s=LONGEST_WAIT_S)
        self.query, self.filler = self.asking(1, lease_s), self.asking(100, LONG_S)
        self.file = folder / f"{kind}.json"
        self.file.write_text(json.dumps(self.query))
        self.holders: list[subprocess.Popen[str]] = []
        self.uptime = folder / f"{kind}.uptime"
        self.command_pid = folder / f"{kind}.pid"
        self.environment = dict(os.environ)
        stack.callback(self.clean_up)

    def asking(self, cores: float, lease_s: float) -> Query:
        site = SITES[self.kind]
        return {
            "id": f"{uuid.uuid4().hex}@{site}",
            "duration_s": 60,
            "lease_s": lease_s,
            "max_wait_s": 1000,
            "value": 1e6,
            "compute_sites": [site],
            "inputs": [{"sites": [site], "gb": 0, "cores": cores}],
        }

    def state(self) -> str | None:
        record = self.client.get(self.query["id"])
        if record is None:
            return None
        return record.lease_state or {"reject": "rejected", "pending": "waiting"}[record.decision]

    def launch(self, kind: str, *more: str) -> None:
        job = ["--", "sh", "-c", f"echo $$ >{shlex.quote(str(self.command_pid))}; echo working; read line"]
        commands: dict[str, list[Any]] = {
            "java": ["java", "-XX:TieredStopAtLevel=1", "-cp", class_path(self.classes), "Holder", self.url, self.file],
            "python": [sys.executable, HOLDERS / "holder.py", self.url, self.file],
            "run": [TOLLGATE, "run", "--patience", str(LONGEST_WAIT_S), "--url", self.url, self.file, *job],
        }
        holder = subprocess.Popen(
            [*commands[kind], *more], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, env=self.environment
        )
        self.stack.callback(self.stack.enter_context(holder).kill)
        self.holders.append(holder)

    def start(self) -> None:
        self.launch(self.kind)

    def resume(self) -> None:
        self.launch("python" if self.kind == "run" else self.kind, "resume")

    def take_over(self) -> None:
        """The first step of a resume, without its wait."""
        record = self.client._calls.resume(self.query["id"], "successor").record
        assert record.resumed_by == "successor"
        assert record.resume_wait_s > 0

    def may_start(self) -> None:
        record = self.client.renew(self.query["id"])
        assert (record.resumed_by, record.resume_wait_s) == ("successor", 0)

    def submit(self) -> None:
        assert self.client.submit(self.query).may_run

    def replace(self) -> None:
        """By a query that is renewed and completed at once."""
        other: Query = {**self.asking(1, LONG_S), "replaces": self.query["id"]}
        assert self.client.submit(other).may_run
        self.client.renew(other["id"])
        self.client.complete(other["id"])

    def room_is_kept(self) -> None:
        assert not self.client.submit({**self.asking(100, LONG_S), "max_wait_s": 0}).may_run

    def fill(self) -> None:
        assert self.client.submit(self.filler).may_run
        self.stack.callback(self.free)

    def free(self) -> None:
        self.client.complete(self.filler["id"])

    def waits(self) -> None:
        until(lambda: self.state() == "waiting")

    def joins(self) -> None:
        """It has a connection, and so has made its call."""
        until(lambda: self.holders[-1].poll() is not None or is_connected(self.holders[-1].pid))

    def works(self) -> None:
        output = self.holders[-1].stdout
        assert output
        assert output.readline() == "working\n"

    def works_alone(self) -> None:
        self.works()
        first = self.holders[0]
        assert first.stdout
        if self.kind == "run":
            assert not lives(int(self.command_pid.read_text()))
        else:
            # It has printed "stopped", or ended.
            assert select.select([first.stdout], [], [], 0)[0]

    def finish(self) -> None:
        print(file=self.holders[-1].stdin, flush=True)

    def stop(self) -> None:
        self.holders[-1].terminate()

    def kill_first(self) -> None:
        self.holders.pop(0).kill()

    def cancel(self) -> None:
        self.client.cancel(self.query["id"])

    def complete(self) -> None:
        self.client.complete(self.query["id"])

    def clean_up(self) -> None:
        """The holders have been killed, so an ending with no name alone would leave their room reserved."""
        for holder in ("no name", "successor", None):
            self.client.cancel(self.query["id"], holder=holder)

    def freeze(self) -> None:
        self.holders[-1].send_signal(signal.SIGSTOP)

    def thaw(self) -> None:
        self.holders[-1].send_signal(signal.SIGCONT)

    def may_suspend(self) -> None:
        self.uptime.write_text("0.00 0.00\n")
        self.environment |= {"LD_PRELOAD": str(self.classes / "suspend.so"), "UPTIME": str(self.uptime)}

    def suspend(self) -> None:
        with self.uptime.open("r+") as uptime:
            uptime.write(f"{2 * LONG_S}.00 0.00\n")

    def watchdog_acts(self) -> None:
        """Only `run` has one."""
        if self.kind == "run":
            until(lambda: not lives(int(self.command_pid.read_text())))

    def expires(self) -> None:
        until(lambda: self.state() == "expired")

    def succeeds(self) -> None:
        assert self.holders.pop().wait(LONGEST_WAIT_S) == 0

    def fails(self) -> None:
        assert self.holders.pop().wait(LONGEST_WAIT_S) != 0


def class_path(classes: Path) -> str:
    return f"{classes}:{TOLLGATE.parents[1]}/tools/cli/target/lib/*"


def is_connected(pid: int) -> bool:
    own = {link.readlink().name for link in Path(f"/proc/{pid}/fd").iterdir() if link.is_socket()}
    rows = [line.split() for table in Path("/proc/net").glob("tcp*") for line in table.read_text().splitlines()]
    return any(f"socket:[{row[9]}]" in own and row[3] == "01" for row in rows)


@pytest.fixture(scope="module")
def classes(nodes: list[dict[str, Any]], tmp_path_factory: pytest.TempPathFactory) -> Path:
    folder = tmp_path_factory.mktemp("classes")
    subprocess.run(
        ["javac", "-proc:none", "-cp", class_path(folder), "-d", folder, HOLDERS / "Holder.java"], check=True
    )
    subprocess.run(["gcc", "-shared", "-fPIC", "-o", folder / "suspend.so", HOLDERS / "suspend.c"], check=True)
    return folder


@pytest.mark.parametrize("case", CASES)
def test_a_holders_life(case: str, nodes: list[dict[str, Any]], classes: Path, tmp_path: Path) -> None:
    lease_s, steps, ending = CASES[case]

    def live(kind: str) -> str | None:
        with ExitStack() as stack:
            life = Life(kind, nodes[0]["url"], tmp_path, classes, lease_s, stack)
            try:
                for step in steps.split():
                    getattr(life, step)()
            except AssertionError as fault:
                return f"{step}: {fault}"
            return life.state()

    with ThreadPoolExecutor() as pool:
        assert dict(zip(SITES, pool.map(live, SITES), strict=True)) == dict.fromkeys(SITES, ending)
