"""An admitted query whose lease a thread keeps alive."""

import logging
import math
import os
import threading
from collections.abc import Callable
from functools import partial
from typing import NamedTuple

from . import _clock
from ._calls import Grant
from ._groups import Kind, due_at
from ._holders import Held, Holders
from ._promise import RESUMED, UNCONFIRMED, Promise, why_lost
from ._throttle import SLACK_S, Throttle
from .errors import GaveUp, LeaseLost, NotAdmitted, Preempted, Refused, TollgateError
from .model import Actual, Query, Record, Speed

ENDED = "The reservation's block has ended."
HOPELESS = "The query gave up: it had only spare capacity, and too little to finish by its deadline."
NEVER_STARTED = "The query was preempted before it started: other work took the spare capacity."
# A rigid query is admitted only if there seems to be spare for it. If none comes, another got there first.
LONGEST_START_S = 30
# The sites give a rigid replacement the old query's spare only after its holder has left that. It may run meanwhile.
TAKEOVER_S = 2.0
CHILD_POLL_S = 0.1
SPEED_PERIOD_S = 0.5
SPEED_PATIENCE_S = 2.0
LOG = logging.getLogger(__package__)

OnLost = Callable[[str], None] | None
OnSpeed = Callable[[Speed], None] | None


class _Replaced(NamedTuple):
    """A query whose placement the work may not have left yet."""

    id: str
    holder: str
    promised_until: float


class Reservation:
    """Made by `Client.reserve`. Set `actual` before the block ends to report what the query used.

    A forked child sees the lease as its parent keeps it, and neither renews nor ends it. Its speed falls to the floor.
    """

    def __init__(self, held: Held, holders: Holders, on_lost: OnLost, on_speed: OnSpeed) -> None:
        self.actual: Actual | None = None
        self._holders = holders
        self._calls = holders.calls
        self._on_lost = on_lost
        self._on_speed = on_speed
        self._asks_for_speeds = False
        self._pid = os.getpid()
        self._promise = Promise()
        self._lost = {self._pid: threading.Event()}
        self._changed = threading.Condition()
        self._over = False
        self._work_must_stop = False
        self._preempted = False
        self._replacing = False
        self._renew_at = 0.0
        self._kind: Kind | None = None
        self._in_group = False
        self._replaced: list[_Replaced] = []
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
        """How long the work may run if no further renewal succeeds, or if rigid work is granted no further speed."""
        return self._promise.remaining_s

    @property
    def may_run(self) -> bool:
        return self.remaining_s > 0

    @property
    def speed(self) -> Speed:
        """How fast the work may run at this moment, from its floor to 1. For the lease, see `may_run`."""
        return self._throttle.speed

    def check(self) -> None:
        """Raises `LeaseLost` if the work must stop. Call it between steps."""
        if not self.may_run:
            why = self._promise.why_over
            if self._preempted or why == UNCONFIRMED:
                raise Preempted(why)
            raise GaveUp(why) if why == HOPELESS else LeaseLost(why)

    def pace(self) -> None:
        """As `check`, but first sleeps as long as keeps this thread to the speed. Call it before each short step."""
        throttle = self._throttle
        throttle.pace(lambda: self.may_run and throttle is self._throttle)
        self.check()

    def replace(self, query: Query) -> None:
        """Moves, grows or shrinks: reserves the query, which needs a new ID, in place of this one.

        `id` and `placement` are then the new query's. Leave the old placement within `time_to_move_s`, and then call
        `moved`. After `NotAdmitted`, the old one is as it was.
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
                earlier = [*self._replaced, _Replaced(replaced, self._holder, self._promise.lease_until)]
                self._replaced = [old for old in earlier if old.promised_until > _clock.now()]
                self._take(held)
                self._promise.granted_until = _clock.now() + TAKEOVER_S if self.placement.rigid else math.inf
                self._call_stand_in()
                self._follow_speeds()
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

    @property
    def time_to_move_s(self) -> float:
        """How long the work may stay on the placement that the last `replace` gave up. 0 once it has `moved`."""
        replaced = self._replaced
        return max(0.0, replaced[-1].promised_until - _clock.now()) if replaced else 0.0

    def moved(self) -> None:
        """Says that the work has left the placements that were replaced, so that their room may go to others."""
        if os.getpid() != self._pid:
            raise RuntimeError("Only the process that made a reservation can free its room.")
        self._leave_replaced(self._holders.release_deadline())

    def stop_renewing(self) -> None:
        if os.getpid() == self._pid:
            with self._changed:
                self._end(ENDED)

    def _keep(self) -> None:
        """A renewal can be stuck for longer than the lease, so another thread tells of the loss."""
        self._call_stand_in()
        self._start(self._renew)
        self._start(self._watch)
        self._follow_speeds()
        if self._on_speed:
            self._start(partial(self._tell_speeds, self._on_speed))

    def _await_start(self) -> None:
        """Rigid work knows nothing of speeds, so its block is entered only once it may run."""
        give_up_at = _clock.now() + LONGEST_START_S
        while self.placement.rigid and not self._started and self.may_run:
            _clock.sleep(SLACK_S)
            if _clock.now() >= give_up_at:
                with self._changed:
                    self._preempt(NEVER_STARTED)

    def _complete(self) -> None:
        """Raises `LeaseLost` if the lease had ended, and what is wrong with `actual` once the query is completed."""
        self.check()
        if os.getpid() != self._pid:
            return
        self.stop_renewing()
        self.moved()
        try:
            actual: object = self.actual
            if (self.placement.deadline or self.placement.preemptible) and self._throttle.saw_all_the_work:
                actual = {"full_speed_s": self._throttle.done_s, **(self.actual or {})}
            record = self._release(self.id, "complete", actual, self._holders.release_deadline())
        except (Refused, TypeError, ValueError):
            self._heed(self._release(self.id, "complete", None, self._holders.release_deadline()))
            raise
        self._heed(record)

    def _cancel(self, deadline: float) -> None:
        """After another's resume, replacement or ending, this only tells the cluster that the work has stopped."""
        if os.getpid() != self._pid or self._released:
            return
        with self._changed:
            self._lose_if_late()
            self._end(ENDED)
        self._leave_replaced(deadline)
        self._release(self.id, "cancel", None, deadline)

    def _leave_replaced(self, deadline: float) -> None:
        with self._changed:
            left, self._replaced = self._replaced, []
        for old in left:
            if old.promised_until > _clock.now():
                self._release(old.id, "complete", None, deadline, old.holder)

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

    def _release(
        self, query_id: str, ending: str, actual: object, deadline: float, holder: str | None = None
    ) -> Record | None:
        try:
            return self._calls.end(query_id, ending, actual, deadline, holder or self._holder)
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
        self._throttle = Throttle(record.placement, held.submitted_at)
        # The placement's sites and links that did not answer, as of the last renewal.
        self.down = record.down
        self._holder = held.holder
        self._resumed_as = record.resumed_by
        self._released = False
        # Only rigid work starts, and has a grant that ends it.
        self._started = False
        self._in_group = False
        if not self._over:
            self._promise.lease_until = held.answer.promised_until
            # In a group, the node that gives a query its speeds would have to read the lease instead.
            self._count_as(self._holders.groups.kind_of(self.id, held.lease_s) if self.placement.floor == 1 else None)

    def _count_as(self, kind: Kind | None) -> None:
        if self._kind:
            self._kind.leases.discard(self)
        self._kind = kind
        if kind:
            kind.leases.add(self)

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
                self._renew_at = due_at(self._promise.lease_until)
                while not self._over and _clock.now() < self._renew_at:
                    _clock.wait(self._changed, self._renew_at)
                self._stay_in_a_group()
                if not self.may_run:
                    return
                query_id, deadline = self.id, self._promise.lease_until
            try:
                answer = self._calls.renew(query_id, deadline)
            except TollgateError as fault:
                # A failure takes back nothing that was promised.
                LOG.warning("%s could not be renewed: %s", query_id, fault)
                continue
            with self._changed:
                self._renewed(answer.record, answer.promised_until)

    def _stay_in_a_group(self) -> None:
        """Returns once the lease must be renewed by itself, which is at once if it joins none."""
        self._in_group = bool(self._kind and self._kind.join(self, self.id, self._promise.lease_until))
        while self._in_group and not self._over:
            _clock.wait(self._changed, math.inf)

    def _kept_until(self, query_id: str) -> float:
        with self._changed:
            return self._promise.lease_until if query_id == self.id and self.may_run else 0

    def _renewed_in_group(self, query_id: str, promised_until: float, down: list[str]) -> None:
        with self._changed:
            self._lose_if_late()
            if query_id == self.id:
                self._extend(promised_until, down)

    def _left_group(self, query_id: str) -> None:
        with self._changed:
            if query_id == self.id:
                self._in_group = False
                self._changed.notify_all()

    def _renewed(self, record: Record, promised_until: float) -> None:
        self._lose_if_late()
        # A renewal can hear of a replacement before its submit does.
        if record.id != self.id or (self._replacing and record.lease_state == "completed"):
            return
        if not record.held:
            self._lose(why_lost(record.lease_state))
        elif record.resumed_by not in (None, self._holder):
            self._lose(RESUMED)
        else:
            self._extend(promised_until, record.down)

    def _extend(self, promised_until: float, down: list[str]) -> None:
        if not self._over:
            self._promise.lease_until = max(self._promise.lease_until, promised_until)
            self.down = down

    def _follow_speeds(self) -> None:
        if self.placement.floor < 1 and not self._asks_for_speeds:
            self._asks_for_speeds = True
            self._start(self._ask_for_speeds)

    def _ask_for_speeds(self) -> None:
        while self.may_run:
            again_at = _clock.now() + SPEED_PERIOD_S
            if self.placement.floor < 1:
                self._ask_for_speed(self.id)
            with self._changed:
                if self._throttle.is_hopeless:
                    self._lose(HOPELESS)
                while not self._over and _clock.now() < again_at:
                    _clock.wait(self._changed, again_at)

    def _ask_for_speed(self, query_id: str) -> None:
        try:
            answer = self._calls.speed(query_id, _clock.now() + SPEED_PATIENCE_S)
        except TollgateError as fault:
            # The last answer runs out in its own time.
            LOG.info("%s was not told its speed: %s", query_id, fault)
            return
        with self._changed:
            if not isinstance(answer, Grant):
                self._renewed(answer, 0)
            elif query_id == self.id:
                if self.placement.rigid:
                    self._run_or_stop(answer)
                else:
                    self._throttle.accept(answer.speed, answer.until)
                self._changed.notify_all()

    def _run_or_stop(self, grant: Grant) -> None:
        """Rigid work cannot pause, so it is over at its first gap, even if a later answer would let it run.

        A 0 with no reason is from a node that has not seen it start, and takes no earlier answer back.
        """
        if grant.speed.speed == 1 or grant.why_stopped or not self._started:
            self._throttle.accept(grant.speed, grant.until)
        self._lose_if_late()
        if grant.speed.speed < 1:
            if grant.why_stopped:
                self._preempt(grant.why_stopped)
        elif grant.until > _clock.now():
            self._started = True
            self._promise.granted_until = grant.until

    def _tell_speeds(self, listener: Callable[[Speed], None]) -> None:
        """A request can be stuck for longer than a speed holds, so this has a thread of its own."""
        told = None
        while True:
            with self._changed:
                while not self._over and self.speed == told:
                    _clock.wait(self._changed, self._throttle.falls_at)
                if self._over:
                    return
                told = self.speed
            try:
                listener(told)
            except Exception:
                LOG.exception("on_speed of %s failed", self.id)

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

    def _preempt(self, why: str) -> None:
        self._preempted |= not self._over
        self._lose(why)

    def _lose(self, why: str) -> None:
        if not self._over:
            self._work_must_stop = True
            self._end(why)
            self.lost.set()

    def _end(self, why: str) -> None:
        if not self._over:
            self._over = True
            self._promise.end(why)
            self._count_as(None)
            self._changed.notify_all()
