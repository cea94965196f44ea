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
from .model import Actual, Query, Record
from .reservation import Reservation

DEFAULT_LEASE_S = 30
HOME_KEPT_S = 2
HOLDER_LABEL = "tollgate.holder"
# After this a release is left to the lease's expiry, so that an outage does not hold up the caller's own error.
RELEASE_PATIENCE_S = 10


class Client:
    """Any thread may use it. A call is retried under the same ID, at other nodes if need be, for `patience_s`."""

    def __init__(
        self,
        urls: str | Sequence[str],
        *,
        token: str | None = None,
        ca_file: str | os.PathLike[str] | None = None,
        patience_s: float = 60,
    ) -> None:
        self._nodes = Nodes(
            [urls] if isinstance(urls, str) else urls, token and token.strip(), os.fspath(ca_file) if ca_file else None
        )
        self._patience_s = patience_s
        # By ID, so that a repeat of an unanswered call is the same holder.
        self._unanswered: dict[str, str] = {}
        self._homes: dict[str, tuple[float, str]] = {}

    @contextmanager
    def reserve(self, query: Query, *, on_lost: Callable[[str], None] | None = None) -> Iterator[Reservation]:
        """Submits the query, renews its lease while the block runs, and then completes it.

        It raises `NotAdmitted` in place of entering the block, and `LeaseLost` after a block that outran its lease. An
        exception in the block cancels the query. `on_lost` is called with the reason, on another thread. Of all the
        calls with one ID, in any process, at most one enters its block.
        """
        yield from self._hold(*self._admit(query), on_lost)

    @contextmanager
    def resume(self, query_id: str, *, on_lost: Callable[[str], None] | None = None) -> Iterator[Reservation]:
        """As `reserve`, for a query that was admitted earlier and whose holder has gone."""
        yield from self._hold(*self._renew(query_id, self._deadline()), on_lost)

    def _hold(self, record: Record, asked_at: float, on_lost: Callable[[str], None] | None) -> Iterator[Reservation]:
        reservation = Reservation(record, asked_at, self._renew, self._admit, self._release, on_lost)
        ending, body = "cancel", None
        try:
            yield reservation
            reservation.check()
            ending, body = "complete", reservation.actual and {"actual": reservation.actual}
        finally:
            reservation.stop_renewing()
            self._release(reservation.id, ending, body or None)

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
        return self._submit(query)[0]

    def get(self, query_id: str) -> Record | None:
        """None if the cluster does not know the ID."""
        reply = self._nodes.call("GET", _path(query_id), None, self._deadline())
        return None if reply.status == 404 else _record(reply, 200, 202)

    def renew(self, query_id: str) -> Record:
        """If the lease has ended, the record says so."""
        return self._renew(query_id, self._deadline())[0]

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

    def _admit(self, query: Query) -> tuple[Record, float]:
        query_id = query.get("id", "")
        _path(query_id)
        labels = dict(query.get("labels") or {})
        holder = labels.pop(HOLDER_LABEL, None) or self._unanswered.pop(query_id, None) or secrets.token_hex(8)
        named: Query = {**query, "labels": {**labels, HOLDER_LABEL: holder}}
        try:
            record, asked_at = self._submit(named)
            # A promise counts from when it was asked for, so little may be left of it after a wait.
            left_s = asked_at + record.remaining_s - time.monotonic()
            if record.held and left_s < query.get("lease_s", DEFAULT_LEASE_S) / 2:
                return self._renew(record.id, self._deadline())
        except Conflict:
            # Without the holder's name, only a different query conflicts.
            raise NotAdmitted(self.submit({**query, "labels": labels})) from None
        except Unavailable:
            self._unanswered.setdefault(query_id, holder)
            raise
        except KeyboardInterrupt:
            self._withdraw(named)
            raise
        return record, asked_at

    def _withdraw(self, named: Query) -> None:
        """Cancels a submit that was interrupted, unless the ID has gone to another holder."""
        deadline = time.monotonic() + RELEASE_PATIENCE_S
        with suppress(TollgateError):
            path = _path(named["id"])
            decided = self._nodes.call("GET", path, None, deadline).status == 200
            if not decided or self._nodes.call("PUT", path, named, deadline).status == 200:
                self._release(named["id"], "cancel", None)

    def _submit(self, query: Query) -> tuple[Record, float]:
        deadline = self._deadline() + query.get("max_wait_s", 0)
        path = _path(query.get("id", ""))
        while (reply := self._nodes.call("PUT", path, query, deadline)).status == 202:
            if time.monotonic() > deadline:
                raise Unavailable(f"{query['id']} still has no decision.")
        if reply.status == 409:
            raise Conflict(_record(reply, 409))
        return _record(reply, 200), reply.sent_at

    def _renew(self, query_id: str, deadline: float) -> tuple[Record, float]:
        reply = self._nodes.call("POST", _path(query_id) + "/renew", None, deadline)
        return _record(reply, 200, 409), reply.sent_at

    def _release(self, query_id: str, ending: str, body: object) -> None:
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
