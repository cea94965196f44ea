"""The calls of Tollgate's HTTP interface."""

import os
import secrets
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from typing import Any
from urllib.parse import quote

from . import _clock, _exits
from ._calls import Calls, record_of
from ._credentials import Credentials
from ._holders import Held, Holders
from ._nodes import Nodes
from .model import Actual, Query, Record
from .reservation import OnLost, OnSpeed, Reservation

HOME_KEPT_S = 2


class Client:
    """Any thread or forked child may use it. A call is retried under the same ID, at any node, for `patience_s`.

    `token_file` and `ca_file` are read again as they change. `follow_speeds` says that the program keeps its work to
    `Reservation.speed`. Without it, every query reserves in full. With it, more of them end on time. It is off since a
    program that ignores speeds would use cores that are not its own. Turn it on once the program obeys them.
    See journal/holders-and-speeds.md.
    With `stand_in`, a second process renews the leases while a call keeps the interpreter's lock.
    """

    def __init__(
        self,
        urls: str | Sequence[str],
        *,
        token: str | None = None,
        token_file: str | os.PathLike[str] | None = None,
        ca_file: str | os.PathLike[str] | None = None,
        patience_s: float = 60,
        stand_in: bool = True,
        follow_speeds: bool = False,
    ) -> None:
        self._nodes = Nodes([urls] if isinstance(urls, str) else urls, Credentials(token, token_file, ca_file))
        self._calls = Calls(self._nodes, patience_s)
        self._holders = Holders(self._calls, stand_in=stand_in, follow_speeds=follow_speeds)
        self._homes: dict[str, tuple[float, str]] = {}
        _exits.catch_sigterm()

    @contextmanager
    def reserve(self, query: Query, *, on_lost: OnLost = None, on_speed: OnSpeed = None) -> Iterator[Reservation]:
        """Submits the query, renews its lease while the block runs, and then completes it.

        It raises `NotAdmitted` in place of entering the block, and `LeaseLost` after a block that outran its lease. An
        exception in the block cancels the query. `on_lost` is called with the reason, and `on_speed` with each new
        speed, on other threads. Of all the calls with one ID, in any process, at most one enters its block.
        """
        with _exits.block():
            yield from self._hold(self._holders.admit(query), on_lost, on_speed)

    @contextmanager
    def resume(self, query_id: str, *, on_lost: OnLost = None, on_speed: OnSpeed = None) -> Iterator[Reservation]:
        """As `reserve`, for a query that was submitted earlier.

        It waits for the query's decision, and until whatever was promised to an earlier holder has run out. That holder
        loses its lease.
        """
        with _exits.block():
            yield from self._hold(self._holders.resume(query_id), on_lost, on_speed)

    def _hold(self, held: Held, on_lost: OnLost, on_speed: OnSpeed) -> Iterator[Reservation]:
        reservation = Reservation(held, self._holders, on_lost, on_speed)
        with _exits.meanwhile(reservation._give_up):
            try:
                reservation._keep()
                reservation._await_start()
                reservation.check()
                yield reservation
                reservation._complete()
            finally:
                reservation._cancel(self._holders.release_deadline())

    def new_id(self, prefix: str, site: str) -> str:
        """An ID that no query has had: the prefix, a random tag, and the site with a home that answers."""
        asked_at, suffix = self._homes.get(site, (0.0, ""))
        if not suffix or _clock.now() - asked_at > HOME_KEPT_S:
            reply = self._nodes.call("GET", "/v1/home?site=" + quote(site, safe=""), None, self._calls.deadline())
            # The first release has no such path, and the submit says what else is wrong.
            suffix = reply.body["suffix"] if reply.status == 200 else "@" + site
            self._homes[site] = _clock.now(), suffix
        return f"{prefix}.{secrets.token_hex(8)}{suffix}"

    def submit(self, query: Query) -> Record:
        """Asks for a decision. The caller renews and ends an admission itself."""
        return self._calls.submit(query).record

    def get(self, query_id: str) -> Record | None:
        """None if the cluster does not know the ID."""
        return self._calls.get(query_id, self._calls.deadline())

    def renew(self, query_id: str) -> Record:
        """If the lease has ended, the record says so."""
        return self._calls.renew(query_id, self._calls.deadline()).record

    def complete(self, query_id: str, actual: Actual | None = None, *, holder: str | None = None) -> Record:
        """A holder that has a name keeps its room until it has stopped. Giving that name as `holder` says so."""
        return self._calls.end(query_id, "complete", actual, self._calls.deadline(), holder)

    def cancel(self, query_id: str, *, holder: str | None = None) -> Record:
        """For `holder`, see `complete`."""
        return self._calls.end(query_id, "cancel", None, self._calls.deadline(), holder)

    def quote(self, query: Query) -> Record:
        """What would be decided now. Nothing is recorded or reserved."""
        return record_of(self._nodes.call("POST", "/v1/quote", query, self._calls.deadline()), 200)

    def capacity(self) -> dict[str, Any]:
        reply = self._nodes.call("GET", "/v1/capacity", None, self._calls.deadline())
        if reply.status != 200:
            raise reply.refusal()
        return reply.body

    def close(self) -> None:
        """Closes the idle connections. A later call opens new ones."""
        self._nodes.close()
