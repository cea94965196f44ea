"""Scripted nodes and a clock that moves only when the test's thread waits, and every other thread is waiting too."""

from __future__ import annotations

import json
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any
from urllib.parse import unquote

import pytest

from tollgate import Client, _clock, _cover, _exits, _nodes

Answer = tuple[int, dict[str, Any]]
PLACEMENT = {"parts": [], "reserved": {"millicores": {}, "kbps": {}}, "usd": 0}
BUSY: Answer = 503, {"detail": "Busy."}


def held(query_id: str, remaining_s: float = 30, **more: object) -> Answer:
    lease = {"state": "held", "remaining_s": remaining_s, **more}
    return 200, {"id": query_id, "decision": "admit", "placement": PLACEMENT, "lease": lease}


def ended(query_id: str, state: str, status: int = 200) -> Answer:
    return status, held(query_id, 0, state=state)[1]


def usual(op: str, query_id: str) -> Answer:
    endings = {"complete": "completed", "cancel": "cancelled"}
    return ended(query_id, endings[op]) if op in endings else held(query_id)


@dataclass
class FakeNode:
    """Its script is given the operation and the ID, and may sleep."""

    script: Callable[[str, str], Answer] = usual
    asked: list[tuple[str, str, float]] = field(default_factory=list)
    groups: Callable[[str, Any], Answer] = lambda name, body: (404, {"detail": "No such path."})
    last_path: str = ""
    first_bodies: dict[tuple[str, str], Any] = field(default_factory=dict)

    @property
    def ops(self) -> list[str]:
        return [op for op, _, _ in self.asked]

    @property
    def endings(self) -> list[str]:
        return [f"{op} {query_id}" for op, query_id, _ in self.asked if op in ("complete", "cancel")]

    def ask(self, method: str, path: str, body: bytes | None) -> _nodes.Reply:
        query_id, *action = path.split("?")[0].split("/")[3:]
        if path.startswith("/v1/groups/"):
            sent_at = _clock.now()
            status, reply = self.groups(unquote(query_id), json.loads(body or b""))
            return _nodes.Reply(status, reply, sent_at, 1 if status == 503 else 0)
        query_id = unquote(query_id)
        op, sent_at = action[0] if action else "submit" if method == "PUT" else "get", _clock.now()
        self.asked.append((op, query_id, sent_at))
        self.last_path = path
        self.first_bodies.setdefault((op, query_id), body and json.loads(body))
        status, reply = (200, self.first_bodies["submit", query_id]) if op == "query" else self.script(op, query_id)
        return _nodes.Reply(status, reply, sent_at, 1 if status in (429, 503) else 0)


class World:
    def __init__(self, monkeypatch: pytest.MonkeyPatch) -> None:
        self.now = 1000.0
        self.nodes = [FakeNode(), FakeNode(), FakeNode()]
        self.node = self.nodes[0]
        self._earlier = set(threading.enumerate())
        self._changed = threading.Condition()
        self._parked: dict[threading.Thread, tuple[float, object]] = {}
        monkeypatch.setattr(_clock, "now", lambda: self.now)
        monkeypatch.setattr(_clock, "sleep", self.sleep)
        monkeypatch.setattr(_clock, "wait", self._wait)
        # Another process would have neither this clock nor these nodes.
        monkeypatch.setattr(_cover, "require", lambda: None)
        monkeypatch.setattr(_cover, "_send", lambda descriptor: None)
        monkeypatch.setattr(_nodes.Node, "ask", lambda node, *request: self.nodes[node.url.port - 1].ask(*request[:3]))

    def __enter__(self) -> World:
        return self

    def __exit__(self, *_: object) -> None:
        self._settle()
        _exits.releases.clear()

    def client(self, nodes: int = 1, patience_s: float = 60) -> Client:
        return Client([f"http://node.invalid:{n + 1}" for n in range(nodes)], patience_s=patience_s)

    def slowly(self, seconds: float, answer: Answer) -> Answer:
        self.sleep(seconds)
        return answer

    def sleep(self, seconds: float) -> None:
        until = self.now + max(0.0, seconds)
        if threading.current_thread() is not threading.main_thread():
            self._park(until, None, lambda: None)
            return
        while True:
            self._settle()
            with self._changed:
                due = min(self._parked, key=lambda thread: self._parked[thread][0], default=None)
                if due is None or self._parked[due][0] > until:
                    self.now = until
                    return
                self.now = max(self.now, self._parked.pop(due)[0])
                self._changed.notify_all()

    def _wait(self, condition: threading.Condition, until: float) -> None:
        condition.notify_all = lambda: self._wake(condition)  # type: ignore[method-assign]
        self._park(until, condition, condition.release)
        condition.acquire()

    def _wake(self, condition: threading.Condition) -> None:
        with self._changed:
            self._parked = {thread: wait for thread, wait in self._parked.items() if wait[1] is not condition}
            self._changed.notify_all()

    def _park(self, until: float, condition: object, then: Callable[[], None]) -> None:
        with self._changed:
            self._parked[threading.current_thread()] = until, condition
            then()
            self._changed.wait_for(lambda: threading.current_thread() not in self._parked)

    def _settle(self) -> None:
        while True:
            with self._changed:
                if set(threading.enumerate()) - self._earlier <= set(self._parked):
                    return
            time.sleep(0.0005)
