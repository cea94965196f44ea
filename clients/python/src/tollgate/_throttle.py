"""How fast an admitted query may run, and how far that has taken it."""

import logging
import math
import threading
import time
from collections.abc import Callable

from .errors import TollgateError
from .model import Placement, Record, Speed

# Takes an ID and a deadline. Returns the speed, or the record of a lease that has ended, and when the request was sent.
AskSpeed = Callable[[str, float], tuple[Speed | Record, float]]

PERIOD_S = 0.5
ASK_PATIENCE_S = 6.0
# A query that has lost no more than this, to its decision and to slow speeds, has had all that it could get.
FULL_SPEED_LOSS_S = 1.0


class Throttle:
    """One query's speed over time. Times are by `time.monotonic`."""

    def __init__(self, placement: Placement, submitted_at: float, admitted_at: float) -> None:
        self._placement = placement
        self._submitted_at = submitted_at
        cores = {site: placement.millicores.get(site, 0) / 1000 for site in placement.sites}
        self._floor = self._answer = Speed(placement.floor, cores, None)
        self._since = admitted_at
        self._done_s = 0.0
        self._valid_until = math.inf
        self._lock = threading.RLock()

    @property
    def valid_until(self) -> float:
        return self._valid_until

    def speed(self, now: float) -> Speed:
        """The last answer while it holds, and otherwise the floor."""
        with self._lock:
            if now >= self._valid_until:
                self._change(self._floor, self._valid_until, math.inf)
            return self._answer

    def accept(self, answer: Speed, asked_at: float, now: float) -> None:
        """An answer counts from when it was asked for, so a late one may be worth nothing."""
        with self._lock:
            self.speed(now)
            if asked_at + answer.valid_s > now:
                self._change(answer, now, asked_at + answer.valid_s)

    def done_s(self, now: float) -> float:
        """How long its work so far would have taken at full speed."""
        with self._lock:
            speed = self.speed(now).speed
            return self._done_s + speed * (now - self._since)

    def is_hopeless(self, now: float) -> bool:
        """Whether a query on spare alone has been held back so much that even full speed would be late."""
        deadline, spent_s, done_s = self._placement.deadline, now - self._submitted_at, self.done_s(now)
        return (
            deadline is not None
            and self._placement.floor == 0
            and spent_s - done_s > FULL_SPEED_LOSS_S
            and spent_s + max(0.0, deadline.shortest_s - done_s) > deadline.finish_within_s
        )

    def _change(self, answer: Speed, at: float, valid_until: float) -> None:
        self._done_s += self._answer.speed * (at - self._since)
        self._answer, self._since, self._valid_until = answer, at, valid_until


def keep_asking(
    query_id: str, ask: AskSpeed, wanted: Callable[[], bool], heard: Callable[[Speed | Record, float], None]
) -> None:
    """A failure takes nothing back. The last answer runs out in its own time."""
    while wanted():
        started_at = time.monotonic()
        try:
            heard(*ask(query_id, started_at + ASK_PATIENCE_S))
        except TollgateError as fault:
            logging.getLogger(__package__).warning("%s was not told its speed: %s", query_id, fault)
        time.sleep(max(0.0, started_at + PERIOD_S - time.monotonic()))
