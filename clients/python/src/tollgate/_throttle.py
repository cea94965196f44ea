"""How fast an admitted query may run, and how far that has taken it."""

import math
import threading
from collections.abc import Callable

from . import _clock
from .model import Placement, Speed

# A query that has lost no more than this, to its decision and to slow speeds, has had all that it could get.
FULL_SPEED_LOSS_S = 1.0
# How far work may get ahead of its speed, or make up for a sleep that was too long.
SLACK_S = 0.05


class Throttle:
    """One query's speed over time. Readers take no lock, since a forked child could inherit one that is held."""

    def __init__(self, placement: Placement, submitted_at: float | None) -> None:
        """`submitted_at` is None after a resume."""
        self._placement = placement
        self._submitted_at = _clock.now() if submitted_at is None else submitted_at
        self.saw_all_the_work = submitted_at is not None
        cores = {site: placement.millicores.get(site, 0) / 1000 for site in placement.sites}
        self._floor = Speed(placement.floor, cores, None)
        # The last answer, from and until when it holds, and the work that was done before it.
        self._grant = self._floor, _clock.now(), _clock.now(), 0.0
        self._paced = threading.local()

    @property
    def speed(self) -> Speed:
        """The last answer while it holds, and otherwise the floor."""
        answer, _, until, _ = self._grant
        return answer if _clock.now() < until else self._floor

    @property
    def falls_at(self) -> float:
        until = self._grant[2]
        return until if _clock.now() < until else math.inf

    @property
    def done_s(self) -> float:
        """How long its work so far would have taken at full speed."""
        answer, since, until, before_s = self._grant
        now = _clock.now()
        return before_s + answer.speed * (min(now, until) - since) + self._floor.speed * max(0.0, now - until)

    @property
    def is_hopeless(self) -> bool:
        """Whether a query on spare alone has been held back so much that even full speed would be late."""
        deadline, spent_s, done_s = self._placement.deadline, _clock.now() - self._submitted_at, self.done_s
        return (
            deadline is not None
            and self._placement.floor == 0
            and spent_s - done_s > FULL_SPEED_LOSS_S
            and spent_s + max(0.0, deadline.shortest_s - done_s) > deadline.finish_within_s
        )

    def pace(self, goes_on: Callable[[], bool]) -> None:
        """Sleeps until the speeds since this thread's last call have paid for the time that it has worked since."""
        left_at, worked_s = getattr(self._paced, "last", (_clock.now(), self.done_s))
        worked_s += _clock.now() - left_at
        while goes_on() and (speed := self.speed.speed) < 1 and (speed == 0 or self.done_s < worked_s - SLACK_S):
            _clock.sleep(SLACK_S)
        done_s = self.done_s
        self._paced.last = _clock.now(), min(max(worked_s, done_s - SLACK_S), done_s + SLACK_S)

    def accept(self, answer: Speed, until: float) -> None:
        """Only one thread calls it."""
        now = _clock.now()
        if until > now:
            self._grant = answer, now, until, self.done_s
