"""Until when a lease may be relied on, in memory that forked children share with the process that renews it."""

import math
import mmap
from typing import Any

from . import _clock
from ._cover import HOLDER_REPLACES, Cover, cover

TOO_LATE = "The lease could not be renewed in time."
RESUMED = "Another holder has resumed the query."
UNCONFIRMED = "The query was preempted: its spare capacity could not be confirmed in time."
TIMES_BYTES = 16
LONGEST_REASON = 200


def why_lost(state: str | None) -> str:
    return RESUMED if state == "held" else f"The lease has ended: {state}."


class Promise:
    def __init__(self) -> None:
        self._memory = mmap.mmap(-1, TIMES_BYTES + LONGEST_REASON)
        # Each is one aligned word, so that no reader sees half of a write.
        self._times = memoryview(self._memory)[:TIMES_BYTES].cast("d")
        self._cover: Cover | None = None
        self.granted_until = math.inf

    @property
    def until(self) -> float:
        """A stand-in renews only the lease, so its renewals never let rigid work run past its grant."""
        return min(self.lease_until, self.granted_until)

    @property
    def lease_until(self) -> float:
        own, cover = self._times[0], self._cover
        if cover and cover.lost_state:
            return min(own, cover.until)
        return max(own, cover.until) if own and cover else own

    @lease_until.setter
    def lease_until(self, time: float) -> None:
        self._times[0] = time
        if self._cover:
            self._cover.holder_has(time)

    @property
    def granted_until(self) -> float:
        """When the spare capacity of rigid work ends. Other work needs none."""
        return self._times[1]

    @granted_until.setter
    def granted_until(self, time: float) -> None:
        self._times[1] = time

    def call_stand_in(self, order: dict[str, Any]) -> None:
        """The stand-in's renewals count too. It lets go of the lease that it covered before."""
        if self._cover:
            self._cover.give(order)
        else:
            self._cover = cover(order, self.lease_until)

    def tell_replacing(self, replacing: bool) -> None:
        if cover := self._cover:
            cover.times[HOLDER_REPLACES] = replacing

    @property
    def remaining_s(self) -> float:
        return max(0.0, self.until - _clock.now())

    @property
    def why_over(self) -> str:
        if told := self._memory[TIMES_BYTES:].rstrip(b"\0"):
            return told.decode(errors="replace")
        if self.granted_until < self.lease_until:
            return UNCONFIRMED
        cover = self._cover
        return why_lost(cover.lost_state) if cover and cover.lost_state else TOO_LATE

    def end(self, why: str) -> None:
        self._memory[TIMES_BYTES:] = why.encode()[:LONGEST_REASON].ljust(LONGEST_REASON, b"\0")
        self.lease_until = 0.0
        self._cover = None
