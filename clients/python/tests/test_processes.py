"""Forks, files and sockets, against one scripted node. A request that is slow is only repeated."""

import hashlib
import json
import multiprocessing
import os
import signal
import socket
import ssl
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

import pytest
from conftest import LONGEST_WAIT_S, until
from virtual import held, usual

from tollgate import Client, LeaseLost, Query, Reservation, Unavailable, _cover, _exits

QUERY: Query = {"id": "q", "duration_s": 60, "lease_s": 600, "inputs": []}
FORK = multiprocessing.get_context("fork")


class Node(ThreadingHTTPServer):
    def __init__(self) -> None:
        super().__init__(("127.0.0.1", 0), Handler)
        # The operation, the ID, the client's port and its token.
        self.asked: list[tuple[str, str, int, str | None]] = []
        self.wrong_answers = 0
        self.remaining_s = 600.0
        # The operation by which somebody else has ended a query, by its ID.
        self.ended_by: dict[str, str] = {}
        self.url = f"http://127.0.0.1:{self.server_port}"

    def handle_error(self, *_: Any) -> None:
        """Clients may hang up."""


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    server: Node

    def do_GET(self) -> None:
        self.rfile.read(int(self.headers["Content-Length"] or 0))
        key, *action = self.path.split("?")[0].split("/")[3:]
        op = action[0] if action else self.command
        self.server.asked.append((op, key, self.client_address[1], self.headers["Authorization"]))
        self.server.wrong_answers -= 1
        key = "other" if self.server.wrong_answers >= 0 else key
        op = self.server.ended_by.get(key, op)
        _, body = usual(op, key) if op in ("complete", "cancel") else held(key, self.server.remaining_s)
        text = json.dumps(body).encode()
        self.send_response(200)
        self.send_header("Content-Type", "application/json")
        self.send_header("Content-Length", str(len(text)))
        self.end_headers()
        self.wfile.write(text)

    do_PUT = do_POST = do_GET


@contextmanager
def serving(node: Node) -> Iterator[Node]:
    with node:
        threading.Thread(target=node.serve_forever, args=[0.01], daemon=True).start()
        try:
            yield node
        finally:
            node.shutdown()


@pytest.fixture
def node() -> Iterator[Node]:
    with serving(Node()) as made:
        yield made


def test_a_forked_child_has_connections_of_its_own(node: Node) -> None:
    client = Client(node.url, patience_s=LONGEST_WAIT_S)
    client.get("parent")
    child = FORK.Process(target=client.get, args=["child"])
    child.start()
    child.join()
    ports = {key: port for _, key, port, _ in reversed(node.asked)}
    assert ports["child"] != ports["parent"]


def test_another_ids_record_is_no_answer(node: Node) -> None:
    node.wrong_answers = 1
    assert Client(node.url, patience_s=LONGEST_WAIT_S).submit(QUERY).id == "q"


@pytest.mark.parametrize("fails", [False, True])
def test_a_forked_child_that_leaves_the_block_ends_nothing(node: Node, fails: bool) -> None:
    child = None
    try:
        with Client(node.url, patience_s=LONGEST_WAIT_S).reserve(QUERY):
            child = os.fork()
            if child == 0 and fails:
                raise SystemExit
            if child:
                os.waitpid(child, 0)
                assert {op for op, *_ in node.asked} == {"PUT"}
    finally:
        if child == 0:
            os._exit(0)
    assert node.asked[-1][0] == "complete"


def test_a_forked_child_sees_its_parents_renewals_and_their_end(node: Node) -> None:
    saw_renewal = FORK.Event()

    def work() -> None:
        until(lambda: reservation.remaining_s > 1000)
        reservation.check()
        saw_renewal.set()
        assert reservation.lost.wait(LONGEST_WAIT_S)
        with pytest.raises(LeaseLost, match="has ended"):
            reservation.check()

    with Client(node.url, patience_s=LONGEST_WAIT_S).reserve(QUERY) as reservation:
        child = FORK.Process(target=work)
        child.start()
        node.remaining_s = 6000
        reservation.replace({**QUERY, "id": "longer"})
        until(lambda: saw_renewal.is_set() or not child.is_alive())
    child.join()
    assert child.exitcode == 0


def test_the_token_follows_its_file(node: Node, tmp_path: Path) -> None:
    file = tmp_path / "token"
    file.write_text("old\n")
    client = Client(node.url, token_file=file, patience_s=LONGEST_WAIT_S)
    for text, sent in (("", "old"), ("new\n", "new")):
        file.write_text(text)
        client.get("q")
        assert node.asked[-1][3] == f"Bearer {sent}"
    Client(node.url, token="s3cret\n", patience_s=LONGEST_WAIT_S).get("q")
    assert node.asked[-1][3] == "Bearer s3cret"


def secured_node(tmp_path: Path) -> Node:
    """It bears new.pem."""
    for name in ("old", "new"):
        request = (
            "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -addext subjectAltName=IP:127.0.0.1"
        )
        names = f"-subj /CN={name} -keyout {name}.key -out {name}.pem"
        subprocess.run(f"{request} {names}".split(), cwd=tmp_path, check=True, capture_output=True)
    tls, node = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), Node()
    tls.load_cert_chain(tmp_path / "new.pem", tmp_path / "new.key")
    node.socket = tls.wrap_socket(node.socket, server_side=True)
    return node


@pytest.mark.parametrize("by_name", [False, True])
def test_a_revoked_node_gets_no_token_even_over_an_open_connection(tmp_path: Path, *, by_name: bool) -> None:
    node, file, revoked = secured_node(tmp_path), tmp_path / "new.pem", tmp_path / "revoked.json"
    digest = hashlib.sha256(ssl.PEM_cert_to_DER_cert(file.read_text())).hexdigest()
    revoked.write_text(json.dumps({"sha256": ["0" * 64], "valid_from_before": {"new": 1, "old": 2**40}}))
    with serving(node):
        client = Client(node.url.replace("http", "https"), token="secret", ca_file=file, patience_s=LONGEST_WAIT_S)
        assert client.get("q")
        listed = {"sha256": [], "valid_from_before": {"new": 2**40}} if by_name else {"sha256": [digest]}
        for text in (json.dumps(listed), "{half of a file"):
            revoked.write_text(text)
            with pytest.raises(Unavailable, match="revoked"):
                client.get("q")
        assert len(node.asked) == 1
    with pytest.raises(ValueError, match="no list of revocations"):
        Client("https://127.0.0.1:1", ca_file=file)


def test_the_authority_follows_its_file_and_host_names_are_checked(tmp_path: Path) -> None:
    node = secured_node(tmp_path)
    file, url = tmp_path / "old.pem", node.url.replace("http", "https")
    with serving(node):
        client = Client(url, ca_file=file, patience_s=LONGEST_WAIT_S)
        with pytest.raises(Unavailable, match="CERTIFICATE"):
            client.get("q")
        file.write_text(file.read_text() + (tmp_path / "new.pem").read_text())
        assert client.get("q")
        with pytest.raises(Unavailable, match="CERTIFICATE"):
            Client(url.replace("127.0.0.1", "localhost"), ca_file=file, patience_s=LONGEST_WAIT_S).get("q")


def test_silent_name_servers_hold_up_no_call(node: Node, monkeypatch: pytest.MonkeyPatch) -> None:
    look_up, silent, over = socket.getaddrinfo, threading.Event(), threading.Event()

    def by_name(host: str, *more: Any, **named: Any) -> Any:
        if host == "node.invalid" and silent.is_set():
            over.wait(LONGEST_WAIT_S)
            raise socket.gaierror("no answer")
        return look_up("127.0.0.1", *more, **named)

    monkeypatch.setattr(socket, "getaddrinfo", by_name)
    client = Client(node.url.replace("127.0.0.1", "node.invalid"), patience_s=LONGEST_WAIT_S)
    client.get("q")
    client.close()
    silent.set()
    try:
        assert client.get("q")
    finally:
        over.set()


# A call through PyDLL keeps the interpreter's lock. This one lasts until the test writes a byte.
BUSY = """
import ctypes, json, sys, tollgate

if "frozen" in sys.argv:
    sys.frozen = True
with tollgate.Client(sys.argv[1], token="s3cret", patience_s=300).reserve(json.loads(sys.argv[2])):
    ctypes.PyDLL(None).read(0, ctypes.create_string_buffer(1), 1)
"""


def test_a_program_that_can_have_no_stand_in_is_refused_before_it_submits(node: Node) -> None:
    def frozen(program: str) -> subprocess.CompletedProcess[str]:
        command = [sys.executable, "-c", program, node.url, json.dumps(QUERY), "frozen"]
        return subprocess.run(command, input="x", capture_output=True, text=True, timeout=LONGEST_WAIT_S, check=False)

    assert "NoStandIn" in frozen(BUSY).stderr
    assert not node.asked
    willing = frozen(BUSY.replace("patience_s=", "stand_in=False, patience_s="))
    assert (willing.returncode, willing.stderr) == (0, "")


def test_a_call_that_keeps_the_interpreters_lock_keeps_its_lease(node: Node) -> None:
    node.remaining_s = 20
    command = [sys.executable, "-c", BUSY, node.url, json.dumps({**QUERY, "lease_s": node.remaining_s})]
    with subprocess.Popen(command, stdin=subprocess.PIPE) as holder:
        until(lambda: node.asked)
        first_promise_over = time.monotonic() + node.remaining_s
        until(lambda: time.monotonic() > first_promise_over)
        holder.communicate(b"x", LONGEST_WAIT_S)
    assert holder.returncode == 0
    assert {(op, token) for op, *_, token in node.asked} == {
        (op, "Bearer s3cret") for op in ("PUT", "renew", "complete")
    }


@pytest.mark.parametrize(("op", "state"), [("cancel", "cancelled"), ("complete", "completed")])
def test_a_holder_hears_of_an_end_that_only_its_stand_in_saw(
    node: Node, monkeypatch: pytest.MonkeyPatch, op: str, state: str
) -> None:
    monkeypatch.setattr(Reservation, "_renew", lambda _: None)
    with suppress(LeaseLost), Client(node.url, patience_s=LONGEST_WAIT_S).reserve(QUERY) as reservation:
        node.ended_by["q"] = op
        make_late(reservation)
        until(lambda: not reservation.may_run)
    with pytest.raises(LeaseLost, match=state):
        reservation.check()


def test_a_stand_in_does_not_take_a_replacement_for_an_end(node: Node, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(Reservation, "_renew", lambda _: None)
    with Client(node.url, patience_s=LONGEST_WAIT_S).reserve(QUERY) as reservation:
        admit = reservation._holders.admit

        def admit_slowly(*arguments: Any) -> Any:
            node.ended_by["q"] = "complete"
            make_late(reservation)
            until(lambda: sum(op == "renew" for op, *_ in node.asked) > 1)
            return admit(*arguments)

        monkeypatch.setattr(reservation._holders, "admit", admit_slowly)
        reservation.replace({**QUERY, "id": "next"})
        reservation.check()


def make_late(reservation: Reservation) -> None:
    """Has the stand-in renew now, and not only after half of the lease."""
    assert reservation._promise._cover
    reservation._promise._cover.times[_cover.HOLDER_LATE_AT] = 0


def test_a_forked_child_sees_the_stand_ins_renewals_of_a_replacement(
    node: Node, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(Reservation, "_renew", lambda _: None)
    replaced = FORK.Event()

    def work() -> None:
        replaced.wait()
        until(lambda: not 0 < reservation.remaining_s < 1000)
        reservation.check()

    with Client(node.url, patience_s=LONGEST_WAIT_S).reserve(QUERY) as reservation:
        child = FORK.Process(target=work)
        child.start()
        node.remaining_s = 20
        reservation.replace({**QUERY, "id": "next", "lease_s": 20})
        node.remaining_s = 6000
        replaced.set()
        child.join()
    assert child.exitcode == 0


def test_the_stand_in_ends_with_a_killed_holder(node: Node) -> None:
    program = BUSY.replace("ctypes.PyDLL", "import os; os.kill(os.getpid(), 9); ctypes.PyDLL")
    command = [sys.executable, "-c", program, node.url, json.dumps(QUERY)]
    # The stand-in has this pipe too, so the call returns only once that has ended.
    ended = subprocess.run(command, stderr=subprocess.PIPE, timeout=LONGEST_WAIT_S, check=False)
    assert (ended.returncode, ended.stderr) == (-signal.SIGKILL, b"")


def test_an_ending_process_releases_its_leases_side_by_side(monkeypatch: pytest.MonkeyPatch) -> None:
    all_sent, answered = threading.Barrier(32), []

    def release(deadline: float) -> None:
        answered.append(all_sent.wait(60))

    monkeypatch.setattr(_exits, "PATIENCE_S", LONGEST_WAIT_S)
    monkeypatch.setattr(_exits, "releases", dict.fromkeys(range(all_sent.parties), release))
    _exits._release_all()
    assert len(answered) == all_sent.parties


# The main thread is inside a write that never ends when another thread takes the signal.
SLEEPER = """
import json, os, signal, sys, threading, tollgate

def work():
    with client.reserve(json.loads(sys.argv[2])):
        sleep()

def sleep():
    reading, writing = os.pipe()
    threading.Thread(target=lambda: os.read(reading, 1) and signal.raise_signal(signal.SIGTERM)).start()
    os.write(writing, bytes(1 << 24))

client = tollgate.Client(sys.argv[1], patience_s=300)
if "fork" in sys.argv and os.fork():
    sys.exit(os.waitstatus_to_exitcode(os.wait()[1]) != -signal.SIGTERM or os.kill(os.getpid(), signal.SIGTERM))
work() if "hold" in sys.argv else sleep()
"""


@pytest.mark.parametrize(("steps", "last"), [("hold", ["cancel"]), ("fork hold", ["cancel"]), ("", [])])
def test_sigterm_wakes_a_main_thread_that_slept_through_it(node: Node, steps: str, last: list[str]) -> None:
    command = [sys.executable, "-c", SLEEPER, node.url, json.dumps(QUERY), *steps.split()]
    assert subprocess.run(command, timeout=LONGEST_WAIT_S, check=False).returncode == -signal.SIGTERM
    assert [op for op, *_ in node.asked[-1:]] == last


def test_an_event_loop_keeps_its_signals(node: Node) -> None:
    program = """
import asyncio, signal, sys, tollgate

async def main():
    heard = asyncio.Event()
    asyncio.get_running_loop().add_signal_handler(signal.SIGUSR1, heard.set)
    tollgate.Client(sys.argv[1])
    signal.raise_signal(signal.SIGUSR1)
    await heard.wait()

asyncio.run(main())
"""
    subprocess.run([sys.executable, "-c", program, node.url], timeout=LONGEST_WAIT_S, check=True)


BLOCKER = """
tollgate.Client(sys.argv[1])
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
while not _thread._count():
    os.sched_yield()
for thread in os.listdir("/proc/self/task"):
    blocked = open(f"/proc/self/task/{thread}/status").read().split("SigBlk:")[1].split()[0]
    assert int(blocked, 16) >> (signal.SIGTERM - 1) & 1
"""


@pytest.mark.parametrize(
    "program",
    [
        # As under gevent, a new thread runs on the main one.
        "_thread.start_new_thread = lambda work, arguments: work(*arguments); tollgate.Client(sys.argv[1])",
        BLOCKER,
    ],
)
def test_the_signals_watcher_takes_neither_the_main_thread_nor_a_blocked_signal(node: Node, program: str) -> None:
    command = [sys.executable, "-c", "import _thread, os, signal, sys, tollgate\n" + program, node.url]
    subprocess.run(command, timeout=LONGEST_WAIT_S, check=True)
