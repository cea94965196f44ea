"""Single requests about an ID. Each is retried until its deadline."""

from typing import NamedTuple
from urllib.parse import quote

from . import _clock
from ._nodes import Nodes, Reply
from .errors import Conflict, Refused
from .model import Query, Record

HOLDER_LABEL = "tollgate.holder"


class Answer(NamedTuple):
    record: Record
    asked_at: float

    @property
    def promised_until(self) -> float:
        return self.asked_at + self.record.remaining_s


class Calls:
    def __init__(self, nodes: Nodes, patience_s: float) -> None:
        self.nodes = nodes
        self.patience_s = patience_s

    def deadline(self) -> float:
        return _clock.now() + self.patience_s

    def submit(self, query: Query) -> Answer:
        reply = self._decided("PUT", query.get("id", ""), "", query, query.get("max_wait_s") or 0)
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
        reply = self._about("POST", query_id, "/renew", None, deadline)
        return Answer(record_of(reply, 200, 409), reply.sent_at)

    def end(self, query_id: str, ending: str, actual: object, deadline: float, holder: str | None = None) -> Record:
        """With a holder's name it ends nothing that another has resumed, however late it arrives."""
        body = {name: value for name, value in (("actual", actual), ("holder", holder)) if value}
        reply = self._about("POST", query_id, "/" + ending, body or None, deadline)
        return record_of(reply, 200)

    def _decided(self, method: str, query_id: str, action: str, body: object, wait_s: object) -> Reply:
        # A node names the field if the wait is no number.
        deadline = self.deadline() + (wait_s if isinstance(wait_s, int | float) else 0)
        while (reply := self._about(method, query_id, action, body, deadline)).status == 202:
            # Only the cluster knows how long a tenant's default lets a query wait, so this counts as an answer.
            deadline = max(deadline, self.deadline())
        return reply

    def _about(self, method: str, query_id: str, action: str, body: object, deadline: float) -> Reply:
        return self.nodes.call(method, path_of(query_id) + action, body, deadline, about=query_id)


def path_of(query_id: str) -> str:
    # A node judges every other ID, but takes these for a path that it does not have.
    if not isinstance(query_id, str) or not query_id or "/" in query_id:
        raise Refused(400, f"id: is {query_id!r}. Give 1 to 200 of A-Z a-z 0-9 . _ : + = - and then optionally @SITE.")
    return "/v1/queries/" + quote(query_id, safe="")


def record_of(reply: Reply, *statuses: int) -> Record:
    if reply.status not in statuses or "decision" not in reply.body:
        raise reply.refusal()
    return Record.from_json(reply.body)
