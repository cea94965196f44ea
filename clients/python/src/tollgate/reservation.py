"""An admitted query whose lease a thread keeps alive."""

import logging
import os
import threading
from collections.abc import Callable

from . import _clock
from ._holders import LEAST_GAP_S, Held, Holders
from ._promise import RESUMED, Promise, why_lost
from .errors import LeaseLost, NotAdmitted, Refused, TollgateError
from .model import Actual, Query, Record

ENDED = "The reservation's block has ended."
CHILD_POLL_S = 0.1
LOG = logging.getLogger(__package__)


class Reservation:
    """Made by `Client.reserve`. Set `actual` before the block ends to report what the query used.

    A forked child sees the lease as its parent keeps it, and neither renews nor ends it.
    """

    def __init__(self, held: Held, holders: Holders, on_lost: Callable[[str], None] | None) -> None:
        self.actual: Actual | None = None
        self._holders = holders
        self._calls = holders.calls
        self._on_lost = on_lost
        self._pid = os.getpid()
        self._promise = Promise()
        self._lost = {self._pid: threading.Event()}
        self._changed = threading.Condition()
        self._over = False
        self._work_must_stop = False
        self._replacing = False
        self._renew_at = 0.0
        self._take(held)

    @property
    def lost(self) -> threading.Event:
        """Is set when the lease is lost."""
        fresh = threading.Event()
        lost = self._lost.setdefault(os.getpid(), fresh)
        if lost is fresh:
            self._start(lambda: self._follow_parent(fresh))
        return lost

    @property
    def remaining_s(self) -> float:
        """How long the work may run if no further renewal succeeds."""
        return self._promise.remaining_s

    @property
    def may_run(self) -> bool:
        return self.remaining_s > 0

    def check(self) -> None:
        """Raises `LeaseLost` if the work must stop. Call it between steps."""
        if not self.may_run:
            raise LeaseLost(self._promise.why_over)

    def replace(self, query: Query) -> None:
        """Moves, grows or shrinks: reserves the query, which needs a new ID, in place of this one.

        `id` and `placement` are then the new query's. After `NotAdmitted`, the old one is as it was.
        """
        if os.getpid() != self._pid:
            raise RuntimeError("Only the process that made a reservation can replace it.")
        self.check()
        replaced = self.id
        self._replacing = True
        self._promise.tell_replacing(True)
        try:
            held = self._holders.admit({**query, "replaces": replaced}, self._resumed_as)
            with self._changed:
                self._lose_if_late()
                self._take(held)
                self._call_stand_in()
        except NotAdmitted as refusal:
            if refusal.record.reason == "not_held":
                with self._changed:
                    self._lose("The lease has ended, or another holder has resumed the query.")
            raise
        finally:
            with self._changed:
                self._replacing = False
                self._promise.tell_replacing(False)
                self._renew_at = 0.0
                self._changed.notify_all()
        # The cluster keeps the old query's room until its holder says that it has left it.
        self._release(replaced, "complete", None, self._holders.release_deadline())

    def stop_renewing(self) -> None:
        if os.getpid() == self._pid:
            with self._changed:
                self._end(ENDED)

    def _keep(self) -> None:
        """A renewal can be stuck for longer than the lease, so another thread tells of the loss."""
        self._call_stand_in()
        self._start(self._renew)
        self._start(self._watch)

    def _complete(self) -> None:
        """Raises `LeaseLost` if the lease had ended, and what is wrong with `actual` once the query is completed."""
        self.check()
        if os.getpid() != self._pid:
            return
        self.stop_renewing()
        try:
            record = self._release(self.id, "complete", self.actual, self._holders.release_deadline())
        except (Refused, TypeError, ValueError):
            self._heed(self._release(self.id, "complete", None, self._holders.release_deadline()))
            raise
        self._heed(record)

    def _cancel(self, deadline: float) -> None:
        """After a resume or a replacement by another, this only tells the cluster that the work has stopped."""
        if os.getpid() != self._pid or self._released:
            return
        with self._changed:
            self._lose_if_late()
            self._end(ENDED)
        self._release(self.id, "cancel", None, deadline)

    def _give_up(self, deadline: float) -> None:
        with self._changed:
            self._lose("The process is ending.")
        self._cancel(deadline)

    def _heed(self, ending: Record | None) -> None:
        self._released = True
        if ending and ending.lease_state != "completed":
            self._promise.end(why_lost(ending.lease_state))
            self.lost.set()
            raise LeaseLost(why_lost(ending.lease_state))

    def _release(self, query_id: str, ending: str, actual: object, deadline: float) -> Record | None:
        try:
            return self._calls.end(query_id, ending, actual, deadline, self._holder)
        except TollgateError as fault:
            if actual and isinstance(fault, Refused) and fault.status in (400, 413):
                raise
            LOG.warning("%s could not be released, and will expire: %s", query_id, fault)
            return None

    def _take(self, held: Held) -> None:
        record = held.answer.record
        if record.placement is None:
            raise NotAdmitted(record)
        self.id = record.id
        self.placement = record.placement
        # The placement's sites and links that did not answer, as of the last renewal.
        self.down = record.down
        self._holder = held.holder
        self._resumed_as = record.resumed_by
        self._released = False
        if not self._over:
            self._promise.until = held.answer.promised_until

    def _call_stand_in(self) -> None:
        with self._changed:
            if self._holders.stand_in and not self._over:
                order = {"id": self.id, "holder": self._holder, "nodes": self._calls.nodes.settings}
                self._promise.call_stand_in(order)

    def _start(self, action: Callable[[], None]) -> None:
        threading.Thread(target=action, name=f"tollgate {self.id}", daemon=True).start()

    def _renew(self) -> None:
        while True:
            with self._changed:
                # Two thirds of the promise are left for retries.
                self._renew_at = _clock.now() + max(LEAST_GAP_S, self.remaining_s / 3)
                while not self._over and _clock.now() < self._renew_at:
                    _clock.wait(self._changed, self._renew_at)
                if not self.may_run:
                    return
                query_id, deadline = self.id, self._promise.until
            try:
                answer = self._calls.renew(query_id, deadline)
            except TollgateError as fault:
                # A failure takes back nothing that was promised.
                LOG.warning("%s could not be renewed: %s", query_id, fault)
                continue
            with self._changed:
                self._renewed(answer.record, answer.promised_until)

    def _renewed(self, record: Record, promised_until: float) -> None:
        self._lose_if_late()
        # A renewal can hear of a replacement before its submit does.
        if record.id != self.id or (self._replacing and record.lease_state == "completed"):
            return
        if not record.held:
            self._lose(why_lost(record.lease_state))
        elif record.resumed_by not in (None, self._holder):
            self._lose(RESUMED)
        elif not self._over:
            self._promise.until = max(self._promise.until, promised_until)
            self.down = record.down

    def _watch(self) -> None:
        with self._changed:
            while self.may_run:
                _clock.wait(self._changed, self._promise.until)
            self._lose_if_late()
        if self._work_must_stop and self._on_lost:
            self._on_lost(self._promise.why_over)

    def _follow_parent(self, lost: threading.Event) -> None:
        while self.may_run:
            _clock.sleep(CHILD_POLL_S)
        lost.set()

    def _lose_if_late(self) -> None:
        if not self.may_run:
            self._lose(self._promise.why_over)

    def _lose(self, why: str) -> None:
        if not self._over:
            self._work_must_stop = True
            self._end(why)
            self.lost.set()

    def _end(self, why: str) -> None:
        if not self._over:
            self._over = True
            self._promise.end(why)
            self._changed.notify_all()
