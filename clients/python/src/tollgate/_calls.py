"""Single requests about an ID. Each is retried until its deadline."""

from typing import NamedTuple
from urllib.parse import quote

from . import _clock
from ._nodes import Nodes, Reply
from .errors import Conflict, Refused
from .model import Query, Record, Speed

HOLDER_LABEL = "tollgate.holder"


class Answer(NamedTuple):
    record: Record
    asked_at: float

    @property
    def promised_until(self) -> float:
        return self.asked_at + self.record.remaining_s


class GroupAnswer(NamedTuple):
    promised_until: float
    not_renewed: list[str]
    down: dict[str, list[str]]


class Grant(NamedTuple):
    speed: Speed
    until: float
    why_stopped: str | None


class Calls:
    def __init__(self, nodes: Nodes, patience_s: float) -> None:
        self.nodes = nodes
        self.patience_s = patience_s

    def deadline(self) -> float:
        return _clock.now() + self.patience_s

    def submit(self, query: Query) -> Answer:
        # A new leader cannot know how much of a deadline was spent at the last one.
        since = _clock.now() if query.get("finish_within_s") or query.get("can_slow") else None
        reply = self._decided("PUT", query.get("id", ""), "", query, longest_wait_s(query), since)
        if reply.status == 409:
            raise Conflict(record_of(reply, 409))
        return Answer(record_of(reply, 200), reply.sent_at)

    def resume(self, query_id: str, holder: str) -> Answer:
        reply = self._decided("POST", query_id, "/resume", {"holder": holder}, 0)
        return Answer(record_of(reply, 200, 409), reply.sent_at)

    def get(self, query_id: str, deadline: float) -> Record | None:
        reply = self._about("GET", query_id, "", None, deadline)
        return None if reply.status == 404 else record_of(reply, 200, 202)

    def first_holder(self, query_id: str, deadline: float) -> str | None:
        """The name in the query that the ID waits with, or was decided for."""
        reply = self._about("GET", query_id, "/query", None, deadline)
        holder: str | None = reply.body.get("labels", {}).get(HOLDER_LABEL)
        return holder

    def renew(self, query_id: str, deadline: float) -> Answer:
        reply = self.nodes.call("POST", path_of(query_id) + "/renew", None, deadline, about=query_id, patient=True)
        return Answer(record_of(reply, 200, 409), reply.sent_at)

    def renew_group(self, name: str, number: int, add: list[str], drop: list[str], deadline: float) -> GroupAnswer:
        path = f"/v1/groups/{quote(name, safe='')}/renew"
        reply = self.nodes.call("POST", path, {"round": number, "add": add, "drop": drop}, deadline, patient=True)
        body = reply.body
        if reply.status != 200 or body.get("round") != number or not str(body.get("group")).endswith(name):
            raise reply.refusal()
        return GroupAnswer(reply.sent_at + body["remaining_s"], body["not_renewed"], body["down"])

    def speed(self, query_id: str, deadline: float) -> Grant | Record:
        """The record is that of a lease which has ended. A speed holds from when it was asked for."""
        reply = self._about("POST", query_id, "/speed", None, deadline)
        body = reply.body
        if reply.status != 200 or not {"speed", "cores", "valid_s"} <= body.keys():
            return record_of(reply, 409)
        speed = Speed(body["speed"], body["cores"], body.get("limited_by"))
        return Grant(speed, reply.sent_at + body["valid_s"], body.get("stop", {}).get("message"))

    def end(self, query_id: str, ending: str, actual: object, deadline: float, holder: str | None = None) -> Record:
        """With a holder's name it ends nothing that another has resumed, however late it arrives."""
        body = {name: value for name, value in (("actual", actual), ("holder", holder)) if value}
        reply = self._about("POST", query_id, "/" + ending, body or None, deadline)
        return record_of(reply, 200)

    def _decided(
        self, method: str, query_id: str, action: str, body: object, wait_s: float, since: float | None = None
    ) -> Reply:
        deadline = self.deadline() + wait_s
        while (reply := self._about(method, query_id, action, body, deadline, since)).status == 202:
            # Only the cluster knows how long a tenant's default lets a query wait, so this counts as an answer.
            deadline = max(deadline, self.deadline())
        return reply

    def _about(
        self, method: str, query_id: str, action: str, body: object, deadline: float, since: float | None = None
    ) -> Reply:
        return self.nodes.call(method, path_of(query_id) + action, body, deadline, about=query_id, waiting_since=since)


def longest_wait_s(query: Query) -> float:
    """By the query's own terms. A node names any field that is no number."""
    limits = query.get("max_wait_s"), query.get("finish_within_s")
    return min((limit for limit in limits if isinstance(limit, int | float) and limit > 0), default=0)


def path_of(query_id: str) -> str:
    # A node judges every other ID, but takes these for a path that it does not have.
    if not isinstance(query_id, str) or not query_id or "/" in query_id:
        raise Refused(400, f"id: is {query_id!r}. Give 1 to 200 of A-Z a-z 0-9 . _ : + = - and then optionally @SITE.")
    return "/v1/queries/" + quote(query_id, safe="")


def record_of(reply: Reply, *statuses: int) -> Record:
    if reply.status not in statuses or "decision" not in reply.body:
        raise reply.refusal()
    return Record.from_json(reply.body)
