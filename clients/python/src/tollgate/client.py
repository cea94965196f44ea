"""The calls of Tollgate's HTTP interface."""

import logging
import os
import secrets
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from typing import Any
from urllib.parse import quote

from ._nodes import Nodes, Reply
from .errors import Conflict, NotAdmitted, Refused, TollgateError, Unavailable
from .model import Actual, Query, Record, Speed
from .reservation import Answer, Calls, Reservation

DEFAULT_LEASE_S = 30
HOME_KEPT_S = 2
HOLDER_LABEL = "tollgate.holder"
# It ends a holder's name, and tells the cluster that the holder can be slowed.
FOLLOWER_SUFFIX = "+speed"
FOLLOW_SPEEDS = "Give the Client follow_speeds=True, and keep the work to reservation.speed."
# After this a release is left to the lease's expiry, so that an outage does not hold up the caller's own error.
RELEASE_PATIENCE_S = 10


class Client:
    """Any thread may use it. A call is retried under the same ID, at other nodes if need be, for `patience_s`.

    With `follow_speeds`, the program promises to keep each reservation's work to its `speed`.
    """

    def __init__(
        self,
        urls: str | Sequence[str],
        *,
        token: str | None = None,
        ca_file: str | os.PathLike[str] | None = None,
        patience_s: float = 60,
        follow_speeds: bool = False,
    ) -> None:
        self._nodes = Nodes(
            [urls] if isinstance(urls, str) else urls, token and token.strip(), os.fspath(ca_file) if ca_file else None
        )
        self._patience_s = patience_s
        self._follow_speeds = follow_speeds
        self._calls = Calls(self._admit, self._renew, self._speed, self._release)
        # By ID, so that a repeat of an unanswered call is the same holder.
        self._unanswered: dict[str, str] = {}
        self._homes: dict[str, tuple[float, str]] = {}

    @contextmanager
    def reserve(
        self,
        query: Query,
        *,
        on_lost: Callable[[str], None] | None = None,
        on_speed: Callable[[Speed], None] | None = None,
    ) -> Iterator[Reservation]:
        """Submits the query, renews its lease while the block runs, and then completes it.

        It raises `NotAdmitted` in place of entering the block, and `LeaseLost` after a block that outran its lease. An
        exception in the block cancels the query. `on_lost` is called with the reason, and `on_speed` with the speed
        at first and at each change, on other threads. Of all the calls with one ID, in any process, at most one enters
        its block.
        """
        yield from self._hold(self._admit(query), on_lost, on_speed)

    @contextmanager
    def resume(
        self,
        query_id: str,
        *,
        on_lost: Callable[[str], None] | None = None,
        on_speed: Callable[[Speed], None] | None = None,
    ) -> Iterator[Reservation]:
        """As `reserve`, for a query that was admitted earlier and whose holder has gone."""
        yield from self._hold(self._usable(self._renew(query_id, self._deadline())), on_lost, on_speed)

    def _hold(
        self, answer: Answer, on_lost: Callable[[str], None] | None, on_speed: Callable[[Speed], None] | None
    ) -> Iterator[Reservation]:
        reservation = Reservation(answer, self._calls, on_lost, on_speed)
        ending, actual = "cancel", None
        try:
            yield reservation
            reservation.check()
            ending, actual = "complete", reservation.report()
        finally:
            reservation.stop_renewing()
            self._release(reservation.id, ending, actual)

    def new_id(self, prefix: str, site: str) -> str:
        """An ID that no query has had: the prefix, a random tag, and the site with a home that answers."""
        asked_at, suffix = self._homes.get(site, (0.0, ""))
        if not suffix or time.monotonic() - asked_at > HOME_KEPT_S:
            reply = self._nodes.call("GET", "/v1/home?site=" + quote(site, safe=""), None, self._deadline())
            # The first release has no such path, and the submit says what else is wrong.
            suffix = reply.body["suffix"] if reply.status == 200 else "@" + site
            self._homes[site] = time.monotonic(), suffix
        return f"{prefix}.{secrets.token_hex(8)}{suffix}"

    def submit(self, query: Query) -> Record:
        """Asks for a decision. The caller renews and ends an admission itself."""
        return self._submit(query).record

    def get(self, query_id: str) -> Record | None:
        """None if the cluster does not know the ID."""
        reply = self._nodes.call("GET", _path(query_id), None, self._deadline())
        return None if reply.status == 404 else _record(reply, 200, 202)

    def renew(self, query_id: str) -> Record:
        """If the lease has ended, the record says so."""
        return self._renew(query_id, self._deadline()).record

    def complete(self, query_id: str, actual: Actual | None = None) -> Record:
        body = {"actual": actual} if actual else None
        return _record(self._nodes.call("POST", _path(query_id) + "/complete", body, self._deadline()), 200)

    def cancel(self, query_id: str) -> Record:
        return _record(self._nodes.call("POST", _path(query_id) + "/cancel", None, self._deadline()), 200)

    def quote(self, query: Query) -> Record:
        """What would be decided now. Nothing is recorded or reserved."""
        return _record(self._nodes.call("POST", "/v1/quote", query, self._deadline()), 200)

    def capacity(self) -> dict[str, Any]:
        reply = self._nodes.call("GET", "/v1/capacity", None, self._deadline())
        if reply.status != 200:
            raise reply.refusal()
        return reply.body

    def close(self) -> None:
        """Closes the idle connections. A later call opens new ones."""
        self._nodes.close()

    def _admit(self, query: Query) -> Answer:
        query_id = query.get("id", "")
        _path(query_id)
        if query.get("finish_within_s") is not None and not self._follow_speeds:
            raise Refused(400, f"finish_within_s: lets the query be slowed. {FOLLOW_SPEEDS}")
        labels = dict(query.get("labels") or {})
        holder = labels.pop(HOLDER_LABEL, None) or self._unanswered.pop(query_id, None) or self._new_holder()
        named: Query = {**query, "labels": {**labels, HOLDER_LABEL: holder}}
        try:
            record, asked_at, submitted_at = self._submit(named)
            # A promise counts from when it was asked for, so little may be left of it after a wait.
            left_s = asked_at + record.remaining_s - time.monotonic()
            if record.may_run and left_s < query.get("lease_s", DEFAULT_LEASE_S) / 2:
                record, asked_at, _ = self._renew(record.id, self._deadline())
        except Conflict:
            # Without the holder's name, only a different query conflicts.
            raise NotAdmitted(self.submit({**query, "labels": labels})) from None
        except Unavailable:
            self._unanswered.setdefault(query_id, holder)
            raise
        except KeyboardInterrupt:
            self._withdraw(named)
            raise
        return self._usable(Answer(record, asked_at, submitted_at))

    def _new_holder(self) -> str:
        return secrets.token_hex(8) + (FOLLOWER_SUFFIX if self._follow_speeds else "")

    def _usable(self, answer: Answer) -> Answer:
        """At full speed on part of a reservation, a program would use what is not its own."""
        record = answer.record
        if record.held and record.placement and record.placement.floor < 1 and not self._follow_speeds:
            self._release(record.id, "cancel")
            cause = "has a deadline, perhaps its tenant's default_deadline, so only part of its speed was reserved"
            raise Refused(400, f"{record.id} {cause}. {FOLLOW_SPEEDS}")
        return answer

    def _withdraw(self, named: Query) -> None:
        """Cancels a submit that was interrupted, unless the ID has gone to another holder."""
        deadline = time.monotonic() + RELEASE_PATIENCE_S
        with suppress(TollgateError):
            path = _path(named["id"])
            decided = self._nodes.call("GET", path, None, deadline).status == 200
            if not decided or self._nodes.call("PUT", path, named, deadline).status == 200:
                self._release(named["id"], "cancel")

    def _submit(self, query: Query) -> Answer:
        submitted_at = time.monotonic()
        deadline = self._deadline() + (query.get("max_wait_s") or query.get("finish_within_s") or 0)
        path = _path(query.get("id", ""))
        while (reply := self._nodes.call("PUT", path, query, deadline, submitted_at)).status == 202:
            # Only the cluster knows how long a tenant's defaults let a query wait, so this counts as an answer.
            deadline = max(deadline, self._deadline())
        if reply.status == 409:
            raise Conflict(_record(reply, 409))
        return Answer(_record(reply, 200), reply.sent_at, submitted_at)

    def _renew(self, query_id: str, deadline: float) -> Answer:
        reply = self._nodes.call("POST", _path(query_id) + "/renew", None, deadline)
        return Answer(_record(reply, 200, 409), reply.sent_at)

    def _speed(self, query_id: str, deadline: float) -> tuple[Speed | Record, float]:
        reply = self._nodes.call("POST", _path(query_id) + "/speed", None, deadline)
        return Speed.from_json(reply.body) if reply.status == 200 else _record(reply, 409), reply.sent_at

    def _release(self, query_id: str, ending: str, actual: Actual | None = None) -> None:
        body = {"actual": actual} if actual else None
        deadline = min(self._deadline(), time.monotonic() + RELEASE_PATIENCE_S)
        try:
            _record(self._nodes.call("POST", f"{_path(query_id)}/{ending}", body, deadline), 200)
        except TollgateError as fault:
            logging.getLogger(__package__).warning("%s could not be released, and will expire: %s", query_id, fault)

    def _deadline(self) -> float:
        return time.monotonic() + self._patience_s


def _path(query_id: str) -> str:
    # A node judges every other ID, but takes these for a path that it does not have.
    if not isinstance(query_id, str) or not query_id or "/" in query_id:
        raise Refused(400, f"id: is {query_id!r}. Give 1 to 200 of A-Z a-z 0-9 . _ : + = - and then optionally @SITE.")
    return "/v1/queries/" + quote(query_id, safe="")


def _record(reply: Reply, *statuses: int) -> Record:
    if reply.status not in statuses or "decision" not in reply.body:
        raise reply.refusal()
    return Record.from_json(reply.body)
