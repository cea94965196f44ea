"""Until when a lease may be relied on, in memory that forked children share with the process that renews it."""

import mmap
from typing import Any

from . import _clock
from ._cover import HOLDER_REPLACES, Cover, cover

TOO_LATE = "The lease could not be renewed in time."
RESUMED = "Another holder has resumed the query."
LONGEST_REASON = 200


def why_lost(state: str | None) -> str:
    return RESUMED if state == "held" else f"The lease has ended: {state}."


class Promise:
    def __init__(self) -> None:
        self._memory = mmap.mmap(-1, 8 + LONGEST_REASON)
        # One aligned word, so that no reader sees half of a write.
        self._until = memoryview(self._memory)[:8].cast("d")
        self._cover: Cover | None = None

    @property
    def until(self) -> float:
        own, cover = self._until[0], self._cover
        if cover and cover.lost_state:
            return min(own, cover.until)
        return max(own, cover.until) if own and cover else own

    @until.setter
    def until(self, time: float) -> None:
        self._until[0] = time
        if self._cover:
            self._cover.holder_has(time)

    def call_stand_in(self, order: dict[str, Any]) -> None:
        """The stand-in's renewals count too. It lets go of the lease that it covered before."""
        if self._cover:
            self._cover.give(order)
        else:
            self._cover = cover(order, self.until)

    def tell_replacing(self, replacing: bool) -> None:
        if cover := self._cover:
            cover.times[HOLDER_REPLACES] = replacing

    @property
    def remaining_s(self) -> float:
        return max(0.0, self.until - _clock.now())

    @property
    def why_over(self) -> str:
        cover = self._cover
        state = cover.lost_state if cover else None
        return self._memory[8:].rstrip(b"\0").decode(errors="replace") or (why_lost(state) if state else TOO_LATE)

    def end(self, why: str) -> None:
        self._memory[8:] = why.encode()[:LONGEST_REASON].ljust(LONGEST_REASON, b"\0")
        self.until = 0.0
        self._cover = None
