"""An admitted query whose lease a thread keeps alive."""

import logging
import threading
import time
from collections.abc import Callable

from .errors import LeaseLost, NotAdmitted, TollgateError
from .model import Actual, Query, Record

# Each returns a record, and when the request that got it was sent. A renewal has an ID and a deadline.
Renew = Callable[[str, float], tuple[Record, float]]
Admit = Callable[[Query], tuple[Record, float]]
# Takes an ID, "complete" or "cancel", and a body.
Release = Callable[[str, str, object], None]

LEAST_GAP_S = 0.1


class Reservation:
    """Made by `Client.reserve`. Set `actual` before the block ends to report what the query used."""

    def __init__(
        self,
        record: Record,
        asked_at: float,
        renew: Renew,
        admit: Admit,
        release: Release,
        on_lost: Callable[[str], None] | None,
    ) -> None:
        self._take(record, asked_at)
        self.actual: Actual | None = None
        self.lost = threading.Event()
        self._why_lost = "The lease could not be renewed in time."
        self._renew = renew
        self._admit = admit
        self._release = release
        self._on_lost = on_lost
        self._ended = threading.Event()
        self._changed = threading.Condition()
        self._replacing = False
        threading.Thread(target=self._keep, name=f"tollgate {self.id}", daemon=True).start()

    @property
    def remaining_s(self) -> float:
        """How long the work may run if no further renewal succeeds."""
        if self.lost.is_set() or self._ended.is_set():
            return 0.0
        return max(0.0, self._promised_until - time.monotonic())

    @property
    def may_run(self) -> bool:
        return self.remaining_s > 0

    def check(self) -> None:
        """Raises `LeaseLost` if the work must stop. Call it between steps."""
        if not self.may_run:
            raise LeaseLost(self._why_lost)

    def replace(self, query: Query) -> None:
        """Moves, grows or shrinks: reserves the query, which needs a new ID, in place of this one.

        `id` and `placement` are then the new query's. After `NotAdmitted`, the old one is still held.
        """
        self.check()
        replaced = self.id
        self._replacing = True
        try:
            record, asked_at = self._admit({**query, "replaces": self.id})
            with self._changed:
                self._take(record, asked_at)
        finally:
            with self._changed:
                self._replacing = False
                self._changed.notify()
        # The cluster keeps the old query's room until it knows that the holder has heard.
        self._release(replaced, "complete", None)

    def stop_renewing(self) -> None:
        with self._changed:
            self._ended.set()
            self._changed.notify()

    def _take(self, record: Record, asked_at: float) -> None:
        if record.placement is None or not record.held:
            raise NotAdmitted(record)
        self.id = record.id
        self.placement = record.placement
        # The placement's sites and links that did not answer, as of the last renewal.
        self.down = record.down
        self._promised_until = asked_at + record.remaining_s

    def _keep(self) -> None:
        while True:
            with self._changed:
                # Two thirds of the promise are left for retries.
                if not self._ended.is_set():
                    self._changed.wait(min(self.remaining_s, max(LEAST_GAP_S, self.remaining_s / 3)))
            if self._ended.is_set():
                return
            if not (self.may_run and self._renew_once()):
                self._lose()
                return

    def _renew_once(self) -> bool:
        """Returns whether the lease may still be held. A failure takes back nothing that was promised."""
        try:
            record, asked_at = self._renew(self.id, self._promised_until)
        except TollgateError as fault:
            logging.getLogger(__package__).warning("%s could not be renewed: %s", self.id, fault)
            return True
        with self._changed:
            # A renewal can hear of a replacement before its submit does.
            if record.id != self.id or (self._replacing and record.lease_state == "completed"):
                return True
            if not record.held:
                self._why_lost = f"The lease has ended: {record.lease_state}."
            elif self.may_run:
                self._promised_until = max(self._promised_until, asked_at + record.remaining_s)
                self.down = record.down
        return record.held

    def _lose(self) -> None:
        if not self._ended.is_set():
            self.lost.set()
            if self._on_lost:
                self._on_lost(self._why_lost)
