"""An admitted query, whose lease and speed are kept up to date by threads."""

import logging
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass
from typing import NamedTuple

from ._throttle import PERIOD_S, AskSpeed, Throttle, keep_asking
from .errors import GaveUp, LeaseLost, NotAdmitted, TollgateError
from .model import Actual, Query, Record, Speed

LEAST_GAP_S = 0.1
PACE_STEP_S = 0.01
GAVE_UP = "The query gave up: it had only spare capacity, and too little to finish by its deadline."


class Answer(NamedTuple):
    """A record, and when the request that got it was sent. `submitted_at` is unknown after a restart."""

    record: Record
    asked_at: float
    submitted_at: float | None = None


@dataclass(frozen=True)
class Calls:
    """What a reservation asks of its client. A renewal has an ID and a deadline."""

    admit: Callable[[Query], Answer]
    renew: Callable[[str, float], Answer]
    speed: AskSpeed
    # Takes an ID, and "complete" or "cancel".
    release: Callable[[str, str], None]


class Reservation:
    """Made by `Client.reserve`. Set `actual` before the block ends to report what the query used."""

    _throttle: Throttle
    # None unless the work is kept to its speed by `pace`.
    _slept_s: float | None

    def __init__(
        self,
        answer: Answer,
        calls: Calls,
        on_lost: Callable[[str], None] | None,
        on_speed: Callable[[Speed], None] | None,
    ) -> None:
        self.actual: Actual | None = None
        self.lost = threading.Event()
        self._loss = LeaseLost("The lease could not be renewed in time.")
        self._calls = calls
        self._on_lost = on_lost
        self._on_speed = on_speed
        self._ended = threading.Event()
        self._changed = threading.Condition()
        self._speed_changed = threading.Event()
        self._replacing = False
        self._watching = False
        self._take(answer)
        self._start(self._keep)

    @property
    def remaining_s(self) -> float:
        """How long the work may run if no further renewal succeeds."""
        return max(0.0, self._promised_until - time.monotonic()) if self._kept else 0.0

    @property
    def may_run(self) -> bool:
        return self.remaining_s > 0

    @property
    def speed(self) -> Speed:
        """How fast the work may run at this moment, from its floor to 1, and the cores that it may use at each site."""
        return self._throttle.speed(time.monotonic())

    def check(self) -> None:
        """Raises `LeaseLost` if the work must stop. Call it between steps."""
        if not self.may_run:
            raise self._loss

    def pace(self) -> None:
        """As `check`, but first sleeps as long as keeps the work to its speed. Call it before each short step."""
        paused_at = time.monotonic()
        worked_s = paused_at - self._admitted_at - (self._slept_s or 0)
        while self.may_run and (
            self.speed.speed == 0 or self._throttle.done_s(time.monotonic()) < worked_s - PACE_STEP_S
        ):
            time.sleep(PACE_STEP_S)
        self._slept_s = (self._slept_s or 0) + time.monotonic() - paused_at
        self.check()

    def replace(self, query: Query) -> None:
        """Moves, grows or shrinks: reserves the query, which needs a new ID, in place of this one.

        `id` and `placement` are then the new query's. After `NotAdmitted`, the old one is still held.
        """
        self.check()
        replaced = self.id
        self._replacing = True
        try:
            answer = self._calls.admit({**query, "replaces": replaced})
            with self._changed:
                self._take(answer)
        finally:
            with self._changed:
                self._replacing = False
                self._changed.notify()
        # The cluster keeps the old query's room until it knows that the holder has heard.
        self._calls.release(replaced, "complete")

    def stop_renewing(self) -> None:
        with self._changed:
            self._ended.set()
            self._changed.notify()

    def report(self) -> Actual:
        """`actual`, with `full_speed_s` for a query that has a deadline and has run here from its start."""
        if self.placement.deadline is None or not self._from_the_start:
            return self.actual or {}
        now = time.monotonic()
        done_s = self._throttle.done_s(now) if self._slept_s is None else now - self._admitted_at - self._slept_s
        return {"full_speed_s": done_s, **(self.actual or {})}

    def _take(self, answer: Answer) -> None:
        record, asked_at, submitted_at = answer
        if record.placement is None or not record.held:
            raise NotAdmitted(record)
        self.id = record.id
        self.placement = record.placement
        # The placement's sites and links that did not answer, as of the last renewal.
        self.down = record.down
        self._promised_until = asked_at + record.remaining_s
        self._admitted_at = time.monotonic()
        self._from_the_start = submitted_at is not None
        self._slept_s = None
        self._throttle = Throttle(self.placement, submitted_at or self._admitted_at, self._admitted_at)
        if self.placement.floor < 1:
            self._follow(record.id, self._throttle)
        if not self._watching and (self._on_speed or self.placement.floor == 0):
            self._watching = True
            self._start(self._watch_speed)
        self._speed_changed.set()

    def _start(self, work: Callable[[], None]) -> None:
        threading.Thread(target=work, name=f"tollgate {self.id}", daemon=True).start()

    def _keep(self) -> None:
        while True:
            with self._changed:
                # Two thirds of the promise are left for retries.
                if not self._ended.is_set():
                    self._changed.wait(min(self.remaining_s, max(LEAST_GAP_S, self.remaining_s / 3)))
            if not self.may_run:
                self._lose(self._loss)
                return
            try:
                self._hear(*self._calls.renew(self.id, self._promised_until)[:2])
            except TollgateError as fault:
                # A failure takes back nothing that was promised.
                logging.getLogger(__package__).warning("%s could not be renewed: %s", self.id, fault)

    def _hear(self, record: Record, asked_at: float) -> None:
        with self._changed:
            # A renewal can hear of a replacement before its submit does.
            if record.id != self.id or (self._replacing and record.lease_state == "completed"):
                return
            if record.held and self.may_run:
                self._promised_until = max(self._promised_until, asked_at + record.remaining_s)
                self.down = record.down
        if not record.held:
            self._lose(LeaseLost(f"The lease has ended: {record.lease_state}."))

    def _follow(self, query_id: str, throttle: Throttle) -> None:
        def heard(answer: Speed | Record, asked_at: float) -> None:
            if isinstance(answer, Speed):
                throttle.accept(answer, asked_at, time.monotonic())
                self._speed_changed.set()
            else:
                self._hear(answer, asked_at)

        self._start(lambda: keep_asking(query_id, self._calls.speed, lambda: self._kept and self.id == query_id, heard))

    @property
    def _kept(self) -> bool:
        return not (self.lost.is_set() or self._ended.is_set())

    def _watch_speed(self) -> None:
        """It has a thread of its own, so that an answer runs out on time while a request hangs."""
        told = None
        while self._kept:
            self._speed_changed.clear()
            if not self._replacing and self._throttle.is_hopeless(time.monotonic()):
                self._lose(GaveUp(GAVE_UP))
                self._calls.release(self.id, "cancel")
                return
            if self._on_speed and (speed := self.speed) != told:
                told = speed
                try:
                    self._on_speed(speed)
                except Exception:
                    logging.getLogger(__package__).exception("on_speed failed for %s", self.id)
            self._speed_changed.wait(min(PERIOD_S, self._throttle.valid_until - time.monotonic()))

    def _lose(self, loss: LeaseLost) -> None:
        with self._changed:
            if not self._kept:
                return
            self._loss = loss
            self.lost.set()
            self._changed.notify()
        if self._on_lost:
            self._on_lost(str(loss))
