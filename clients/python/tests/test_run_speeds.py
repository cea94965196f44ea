"""How `tollgate run` slows its command, beside a scripted node that admits it with a floor of 0."""

import json
import os
import signal
import subprocess
import threading
from collections.abc import Iterator
from contextlib import ExitStack
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

import pytest
from conftest import LONGEST_WAIT_S, lives, until
from test_preemption import RIGID
from test_run import DAEMON, Run, as_a_job
from virtual import PLACEMENT, usual

ON_SPARE = {**PLACEMENT, "floor": 0, "deadline": {"finish_within_s": 3000, "rank": 1, "shortest_s": 1}}


class Node(ThreadingHTTPServer):
    speed = 1.0
    placement: dict[str, Any] = ON_SPARE
    valid_s = 2
    ending: tuple[str, dict[str, Any]]


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    server: Node

    def answer(self) -> None:
        sent = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        op = self.path.split("?")[0].split("/")[-1]
        if op in ("complete", "cancel"):
            self.server.ending = op, json.loads(sent)
        speed = {"id": "q", "speed": self.server.speed, "floor": 0, "cores": {}, "valid_s": self.server.valid_s}
        if self.server.placement is RIGID and speed["speed"] == 0:
            speed["stop"] = {"reason": "reclaimed", "message": "It was taken back."}
        record = {**usual(op, "q")[1], "placement": self.server.placement, "cost": 0, "threshold": 1}
        body = json.dumps(speed if op == "speed" else record).encode()
        self.send_response_only(200)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    do_GET = do_PUT = do_POST = answer


@pytest.fixture
def node() -> Iterator[Node]:
    with Node(("127.0.0.1", 0), Handler) as made:
        threading.Thread(target=made.serve_forever, daemon=True).start()
        yield made
        made.shutdown()


@pytest.fixture
def run(node: Node, tmp_path: Path) -> Iterator[Run]:
    with ExitStack() as stack:
        made = Run(f"http://127.0.0.1:{node.server_port}", tmp_path, stack, as_a_job)
        made.query.update({"id": "q", "lease_s": 30, "finish_within_s": 3000})
        yield made


def is_paused(pid: int) -> bool:
    return "\nState:\tT" in Path(f"/proc/{pid}/status").read_text()


def watchdog_of(process: "subprocess.Popen[bytes]") -> int:
    return int(subprocess.check_output(["pgrep", "-P", str(process.pid), "-f", r"cli\.Watchdog"]))


def start_paused(run: Run, node: Node) -> "tuple[subprocess.Popen[bytes], int]":
    traps = "trap 'echo >TERM; exit' TERM; trap 'echo >HUP; exit' HUP; "
    process = run.start("sh", "-c", traps + DAEMON + "sleep 1000 & wait")
    daemon = run.daemon()
    node.speed = 0
    until(lambda: is_paused(daemon))
    return process, daemon


def test_a_commands_daemon_is_paused_and_resumed_with_the_speed(run: Run, node: Node) -> None:
    _, daemon = start_paused(run, node)
    node.speed = 1
    until(lambda: not is_paused(daemon))


def test_a_daemon_without_the_mark_is_paused(run: Run, node: Node) -> None:
    run.words[:0] = ["bash", "-ec", 'ulimit -x 65536; exec "$@"', "caller"]
    _, daemon = start_paused(run, node)
    assert is_paused(daemon)


@pytest.mark.parametrize(("sent", "handled"), [(signal.SIGTERM, "TERM"), (signal.SIGKILL, "HUP|TERM")])
def test_a_paused_command_can_tidy_up_when_run_is_ended(run: Run, node: Node, sent: int, handled: str) -> None:
    """The kernel itself sends SIGHUP to a process group that is orphaned while a member is paused.

    That races with the watchdog's SIGTERM, and the command exits on the first.
    """
    process, daemon = start_paused(run, node)
    process.send_signal(sent)
    until(lambda: not lives(daemon))
    assert any((run.folder / name).exists() for name in handled.split("|"))


def test_a_slowed_command_is_stopped_if_its_watchdog_is_killed(run: Run, node: Node) -> None:
    process, daemon = start_paused(run, node)
    os.kill(watchdog_of(process), signal.SIGKILL)
    assert process.wait(LONGEST_WAIT_S) != 0
    assert not lives(daemon)
    assert node.ending[0] == "cancel"


def test_no_process_stays_paused_if_run_and_its_watchdog_are_both_killed(run: Run, node: Node) -> None:
    process, daemon = start_paused(run, node)
    process.send_signal(signal.SIGSTOP)
    os.kill(watchdog_of(process), signal.SIGKILL)
    process.kill()
    until(lambda: not lives(daemon))


def test_the_command_of_a_frozen_run_falls_to_its_floor(run: Run) -> None:
    process = run.start("sh", "-c", DAEMON + "sleep 1000")
    daemon = run.daemon()
    process.send_signal(signal.SIGSTOP)
    until(lambda: is_paused(daemon))


def test_a_rigid_command_is_stopped_and_its_query_cancelled_when_its_spare_goes(run: Run, node: Node) -> None:
    node.placement, node.valid_s = RIGID, 600
    process = run.start("sh", "-c", DAEMON + "sleep 1000")
    daemon = run.daemon()
    node.speed = 0
    assert process.wait(LONGEST_WAIT_S) == 75
    assert not lives(daemon)
    assert node.ending[0] == "cancel"


@pytest.mark.parametrize("status", [0, 3])
def test_a_command_that_follows_its_speed_is_not_paused_and_only_success_is_timed(
    run: Run, node: Node, status: int
) -> None:
    node.speed = 0
    run.words.insert(2, "--follows-speed")
    process = run.start("sh", "-c", f'sleep 1; cat "$TOLLGATE_SPEED_FILE"; exit {status}')
    assert json.loads(process.communicate(timeout=LONGEST_WAIT_S)[0]) == {"speed": 0, "floor": 0, "cores": {}}
    assert node.ending[0] == "complete"
    assert node.ending[1].get("actual") == (None if status else {"full_speed_s": 0})
