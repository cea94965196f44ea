"""Following a speed, against a node whose answers a test scripts."""

import json
import queue
import threading
import time
from collections.abc import Iterator
from dataclasses import dataclass, field
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any

import pytest

from tollgate import Client, Deadline, GaveUp, LeaseLost, Part, Placement, Query, Refused, Speed
from tollgate._throttle import Throttle

QUERY: Query = {"id": "q", "duration_s": 2, "inputs": [{"sites": ["a"], "gb": 1, "cores": 10}]}


@dataclass
class Node:
    url: str = ""
    floor: float = 0.25
    finish_within_s: float = 600
    pending_until: float = 0
    # None for a node that refuses the call.
    speed: float | None = None
    valid_s: float = 300
    state: str = "held"
    asked: list[tuple[str, Any]] = field(default_factory=list)

    @property
    def ops(self) -> list[str]:
        return [op for op, _ in self.asked]

    def follower(self) -> Client:
        return Client(self.url, follow_speeds=True)

    def answer(self, op: str, query_id: str) -> tuple[int, dict[str, Any]]:
        if op == "submit" and time.monotonic() < self.pending_until:
            time.sleep(0.05)
            return 202, {"id": query_id, "decision": "pending"}
        if op == "speed" and self.state == "held":
            speed = self.speed
            if speed is None:
                return 403, {"detail": "No."}
            return 200, {"speed": speed, "cores": {"a": 10 * speed}, "limited_by": "a", "valid_s": self.valid_s}
        placement = {
            "parts": [{"input": 0, "share": 1, "site": "a", "route": ["a"], "result_route": []}],
            "reserved": {"millicores": {"a": self.floor * 10_000}, "kbps": {}},
            "usd": 0,
            "floor": self.floor,
            "deadline": {"finish_within_s": self.finish_within_s, "rank": 1, "shortest_s": 2},
        }
        lease = {"state": self.state, "remaining_s": 300}
        record = {"id": query_id, "decision": "admit", "placement": placement, "lease": lease}
        return 409 if op == "speed" else 200, record


@pytest.fixture
def node() -> Iterator[Node]:
    scripted = Node()

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            query_id, _, op = self.path.split("?")[0].removeprefix("/v1/queries/").partition("/")
            sent = self.rfile.read(int(self.headers["Content-Length"]))
            scripted.asked.append((op or "submit", json.loads(sent) if sent else None))
            status, body = scripted.answer(op or "submit", query_id)
            self.send_response(status)
            self.send_header("Content-Type", "application/json")
            self.end_headers()
            self.wfile.write(json.dumps(body).encode())

        do_PUT = do_POST

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=[0.05], daemon=True).start()
        scripted.url = f"http://127.0.0.1:{server.server_port}"
        yield scripted
        server.shutdown()


def throttle(floor: float) -> Throttle:
    reserved = {"a": 2000} if floor else {}
    return Throttle(Placement([Part(0, 1, "a", ["a"], [])], reserved, {}, 0, floor, Deadline(20, 10)), 0, 2)


def reported(node: Node) -> list[Any]:
    return [body and body["actual"] for op, body in node.asked if op == "complete"]


def test_an_answer_holds_from_when_it_was_asked_for() -> None:
    kept = throttle(0.25)
    kept.accept(Speed(1, {"a": 8}, None, 2), 3, 4)
    assert kept.speed(4.9).speed == 1
    assert kept.done_s(13) == 2 * 0.25 + 1 + 8 * 0.25
    kept.accept(Speed(1, {"a": 8}, None, 2), 13, 15)
    assert kept.speed(15) == Speed(0.25, {"a": 2}, None)


def test_the_deadline_counts_from_the_submit_and_only_with_no_floor() -> None:
    assert not throttle(0).is_hopeless(10)
    assert throttle(0).is_hopeless(11)
    assert not throttle(0.25).is_hopeless(100)


def test_the_listener_hears_each_change_and_the_fall_to_the_floor(node: Node) -> None:
    heard: queue.Queue[Speed] = queue.Queue()
    with node.follower().reserve(QUERY, on_speed=heard.put) as reservation:
        assert heard.get(timeout=30) == Speed(0.25, {"a": 2.5}, None)
        node.speed = 1
        assert heard.get(timeout=30).speed == reservation.speed.speed == 1
        node.valid_s, node.speed = 1.5, 0.5
        while heard.get(timeout=30).speed != 0.5:
            pass
        node.speed = None
        assert heard.get(timeout=30).speed == 0.25
        assert reservation.may_run
    assert node.asked[0][1]["labels"]["tollgate.holder"].endswith("+speed")


def test_pace_stretches_the_work_and_its_own_time_is_reported(node: Node) -> None:
    started_at = time.monotonic()
    with node.follower().reserve(QUERY) as reservation:
        time.sleep(0.2)
        reservation.pace()
        reservation.actual = {"gb": 7}
    took_s = time.monotonic() - started_at
    assert took_s > 0.75
    assert reported(node)[0]["gb"] == 7
    assert 0.2 <= reported(node)[0]["full_speed_s"] < took_s - 0.55


def test_a_query_with_no_floor_waits_for_spare_and_gives_up_in_time(node: Node) -> None:
    node.floor, node.speed, node.finish_within_s = 0, 0, 3
    with pytest.raises(GaveUp, match="deadline"), node.follower().reserve(QUERY) as reservation:
        reservation.pace()
    assert "cancel" in node.ops
    assert "complete" not in node.ops


def test_a_cancellation_is_heard_with_the_next_speed(node: Node) -> None:
    def work() -> None:
        with node.follower().reserve(QUERY) as reservation:
            node.state = "cancelled"
            assert reservation.lost.wait(30)

    with pytest.raises(LeaseLost, match="cancelled"):
        work()
    assert "renew" not in node.ops


def test_a_time_that_is_only_part_of_the_work_is_not_reported(node: Node) -> None:
    with node.follower().resume("q"):
        pass
    with node.follower().reserve(QUERY) as reservation:
        reservation.replace({**QUERY, "id": "next"})
    assert [actual and list(actual) for actual in reported(node)] == [None, None, ["full_speed_s"]]


def test_a_program_that_follows_no_speeds_never_runs_on_part_of_a_reservation(node: Node) -> None:
    with pytest.raises(Refused, match="follow_speeds"), Client(node.url).reserve({**QUERY, "finish_within_s": 9}):
        pytest.fail("it ran with a deadline")
    with pytest.raises(Refused, match="default_deadline"), Client(node.url).reserve(QUERY):
        pytest.fail("it ran on its floor")
    assert node.ops == ["submit", "cancel"]


def test_a_query_that_its_tenants_default_keeps_waiting_outlasts_the_patience(node: Node) -> None:
    node.pending_until = time.monotonic() + 4.5
    assert Client(node.url, patience_s=4).submit(QUERY).may_run
