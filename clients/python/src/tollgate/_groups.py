"""Renews many leases of one home and one length in one request. docs/api.md has the protocol."""

import logging
import math
import os
import secrets
import threading
from dataclasses import dataclass
from typing import Protocol
from weakref import WeakValueDictionary

from . import _clock
from ._calls import Calls, GroupAnswer
from .errors import Refused, TollgateError

# Fewer leases of a kind cost too little to be worth a group.
LEAST_LEASES = 8
MOST_MEMBERS = 2000
LONGEST_LEASE_S = 60
# Leases that fall due gather for this part of their length, which bounds a busy group's rounds.
GATHERINGS_PER_LEASE = 30
# A cluster that has refused a group is asked again after this, since its feature level may have risen.
REFUSAL_S = 30
LEAST_GAP_S = 0.1
LOG = logging.getLogger(__package__)


def due_at(promised_until: float) -> float:
    """Two thirds of the promise are left for retries."""
    now = _clock.now()
    return now + max(LEAST_GAP_S, (promised_until - now) / 3)


class Lease(Protocol):
    """What a group needs of a reservation, which may have gone on to another ID."""

    def _kept_until(self, query_id: str) -> float:
        """The end of its promise, or 0 if it no longer keeps that ID."""

    def _renewed_in_group(self, query_id: str, promised_until: float, down: list[str]) -> None: ...

    def _left_group(self, query_id: str) -> None:
        """It must now renew that ID by itself."""


@dataclass(frozen=True)
class _Key:
    # A forked child has none of its parent's threads.
    pid: int
    suffix: str
    lease_s: float


class Kind:
    """The leases that could share a group."""

    def __init__(self, key: _Key, calls: Calls) -> None:
        self.key = key
        self.calls = calls
        self.changed = threading.Condition()
        self.leases: set[Lease] = set()
        self.groups: list[_Group] = []
        self.refused_until = 0.0

    def join(self, lease: Lease, query_id: str, promised_until: float) -> bool:
        """False if it must be renewed by itself. One with little time left cannot wait for others to gather."""
        now = _clock.now()
        with self.changed:
            if (
                len(self.leases) < LEAST_LEASES
                or now < self.refused_until
                or promised_until - now < self.key.lease_s / 2
                or any(query_id in group.stated or query_id in group.joining for group in self.groups)
            ):
                return False
            group = next((one for one in self.groups if len(one.stated) + len(one.joining) < MOST_MEMBERS), None)
            if not group:
                group = _Group(self)
                threading.Thread(target=group.run, name=f"tollgate group{self.key.suffix}", daemon=True).start()
                self.groups.append(group)
            group.joining[query_id] = lease
            self.changed.notify_all()
            return True


class Groups:
    def __init__(self, calls: Calls) -> None:
        self._calls = calls
        self._kinds: WeakValueDictionary[_Key, Kind] = WeakValueDictionary()

    def kind_of(self, query_id: str, lease_s: float | None) -> Kind | None:
        """None if it can join no group. Only an ID's @SITE tells the client its home."""
        if "@" not in query_id or not lease_s or lease_s > LONGEST_LEASE_S:
            return None
        key = _Key(os.getpid(), query_id[query_id.index("@") :], lease_s)
        return self._kinds.setdefault(key, Kind(key, self._calls))


class _Group:
    """Each round first asks every member whether it is still kept, so no way of ending one can leave it renewed.

    Its thread never calls a member while it has the kind's lock, since a member joins while it has its own.
    """

    def __init__(self, kind: Kind) -> None:
        self._kind = kind
        self.stated: dict[str, Lease] = {}
        self.joining: dict[str, Lease] = {}
        self._to_drop: list[str] = []
        self._name = ""
        self._last_round = 0
        self._sent_at = -math.inf

    def run(self) -> None:
        try:
            while self._await_round():
                self._renew()
        except Refused:
            self._kind.refused_until = _clock.now() + REFUSAL_S
        finally:
            with self._kind.changed:
                self._retire()
            for query_id, lease in (*self.stated.items(), *self.joining.items()):
                lease._left_group(query_id)

    def _retire(self) -> None:
        if self in self._kind.groups:
            self._kind.groups.remove(self)

    def _await_round(self) -> bool:
        """False if the group is empty, and so takes no more."""
        renew_at = due_at(min(self._promises(), default=0))
        gathered_at = max(_clock.now() + LEAST_GAP_S, self._sent_at + self._kind.key.lease_s / GATHERINGS_PER_LEASE)
        with self._kind.changed:
            while self.stated or self.joining:
                send_at = min(renew_at, gathered_at) if self.joining else renew_at
                if _clock.now() >= send_at:
                    return True
                _clock.wait(self._kind.changed, send_at)
            self._retire()
            return False

    def _renew(self) -> None:
        with self._kind.changed:
            add, self.joining = self.joining, {}
            self.stated |= add
        for query_id, lease in list(self.stated.items()):
            if not lease._kept_until(query_id):
                del self.stated[query_id]
                if not add.pop(query_id, None):
                    self._to_drop.append(query_id)
        if not self._last_round:
            self._name = f"g.{secrets.token_hex(8)}{self._kind.key.suffix}"
        self._sent_at = _clock.now()
        answer = self._ask(list(add))
        self._to_drop = []
        if answer:
            self._last_round += 1
            self._take(answer)
        else:
            # The old group is left to expire. Its members keep the time that they have, and join one with a new name.
            self._last_round, self._sent_at = 0, -math.inf
            with self._kind.changed:
                self.joining, self.stated = self.joining | self.stated, {}

    def _ask(self, add: list[str]) -> GroupAnswer | None:
        """The cluster may have applied a round that it did not answer, so only the same round can follow."""
        while deadline := max(self._promises(), default=0):
            try:
                return self._kind.calls.renew_group(self._name, self._last_round + 1, add, self._to_drop, deadline)
            except Refused as refusal:
                if refusal.status == 409 and self._last_round:
                    break
                raise
            except TollgateError as fault:
                LOG.warning("%d leases could not be renewed: %s", len(self.stated), fault)
                _clock.sleep(LEAST_GAP_S)
        return None

    def _take(self, answer: GroupAnswer) -> None:
        for query_id in answer.not_renewed:
            if lease := self.stated.pop(query_id, None):
                self._to_drop.append(query_id)
                lease._left_group(query_id)
        for query_id, lease in self.stated.items():
            lease._renewed_in_group(query_id, answer.promised_until, answer.down.get(query_id, []))

    def _promises(self) -> list[float]:
        return [until for query_id, lease in self.stated.items() if (until := lease._kept_until(query_id))]
