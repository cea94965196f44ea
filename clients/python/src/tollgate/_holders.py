"""Makes a caller the one holder of its query, and takes back a submit whose answer nobody heard."""

import os
import secrets
import threading
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from typing import NamedTuple

from . import _clock, _cover, _exits
from ._calls import HOLDER_LABEL, Answer, Calls, longest_wait_s, path_of
from ._groups import LEAST_GAP_S, Groups
from ._nodes import encode
from .errors import Conflict, NotAdmitted, Refused, TollgateError, Unavailable
from .model import Query

DEFAULT_LEASE_S = 30
# A resume's wait ends as soon as the earlier holder says that it has stopped.
LONGEST_POLL_GAP_S = 1
LEAST_TIME_TO_REPEAT_S = 5
RETRY_S = 1
# After this a release is left to the lease's expiry, so that an outage does not hold up the caller's own error.
RELEASE_PATIENCE_S = 10


class Held(NamedTuple):
    answer: Answer
    holder: str
    # Both are None after a resume.
    submitted_at: float | None = None
    lease_s: float | None = None


@dataclass(eq=False)
class _Unanswered:
    query_id: str
    holder: str


class Holders:
    def __init__(self, calls: Calls, *, stand_in: bool, follow_speeds: bool) -> None:
        self.calls = calls
        self.groups = Groups(calls)
        self.stand_in = stand_in
        self._follow_speeds = follow_speeds
        # By process and ID, so that a repeat is the same holder, and a forked child's is not.
        self._unanswered: dict[tuple[int, str], _Unanswered] = {}

    def admit(self, query: Query, resumed_as: str | None = None) -> Held:
        """A query that replaces a resumed one must bear the name under which that was resumed."""
        query_id = query.get("id", "")
        path_of(query_id)
        encode(query)
        self._require_stand_in()
        submitted_at = _clock.now()
        if not self._follow_speeds and _may_be_slowed(query):
            # The program would run at full speed on part of a reservation.
            query = {**query, "can_slow": False}
        labels = dict(query.get("labels") or {})
        given = labels.pop(HOLDER_LABEL, None)
        holder = self._name_for(query_id, resumed_as or given)
        lease_s = query.get("lease_s") or DEFAULT_LEASE_S
        withdraw = partial(self._withdraw, query_id, holder)
        try:
            with _exits.meanwhile(withdraw):
                answer = self.calls.submit({**query, "labels": {**labels, HOLDER_LABEL: holder}})
                # A promise counts from when it was asked for, so little may be left of it after a wait.
                if answer.record.held and answer.promised_until - _clock.now() < lease_s / 2:
                    answer = self.calls.renew(query_id, self.calls.deadline())
        except Conflict:
            # Without the holder's name, only a different query conflicts.
            raise NotAdmitted(self.calls.submit({**query, "labels": labels}).record) from None
        except Unavailable:
            # A caller that names the holder itself may repeat the call in another process.
            if holder != given:
                self._keep_for_repeat(_Unanswered(query_id, holder), lease_s + longest_wait_s(query))
            raise
        except TollgateError:
            raise
        except BaseException:
            with suppress(TollgateError):
                withdraw(self.release_deadline())
            raise
        return self._own(answer, holder)._replace(submitted_at=submitted_at, lease_s=lease_s)

    def resume(self, query_id: str) -> Held:
        """Renews the lease until no earlier holder is promised any of it."""
        self._require_stand_in()
        holder = secrets.token_hex(8)
        answer = self._own(self.calls.resume(query_id, holder), holder).answer
        placement = answer.record.placement
        if not self._follow_speeds and placement and placement.floor < 1 and not placement.rigid:
            raise Refused(400, f"{query_id} has a floor under 1. Give the client follow_speeds=True, and call pace().")
        while (wait_s := answer.record.resume_wait_s) or _is_mostly_spent(answer):
            _clock.sleep(max(LEAST_GAP_S, min(wait_s, LONGEST_POLL_GAP_S, answer.record.remaining_s / 3)))
            answer = self._own(self.calls.renew(query_id, self.calls.deadline()), holder).answer
        return Held(answer, holder)

    def release_deadline(self) -> float:
        return min(self.calls.deadline(), _clock.now() + RELEASE_PATIENCE_S)

    def _require_stand_in(self) -> None:
        if self.stand_in:
            _cover.require()

    def _own(self, answer: Answer, holder: str) -> Held:
        if answer.record.resumed_by not in (None, holder):
            # Its successor waits until this caller, which will never start, says so.
            with suppress(TollgateError):
                self.calls.end(answer.record.id, "cancel", None, self.release_deadline(), holder)
        elif answer.record.held:
            return Held(answer, holder)
        raise NotAdmitted(answer.record)

    def _name_for(self, query_id: str, fixed: str | None) -> str:
        """A call under the name of one that failed takes its place, however it came by that name."""
        key = (os.getpid(), query_id)
        earlier = self._unanswered.get(key)
        if earlier and (not fixed or fixed == earlier.holder) and self._unanswered.pop(key, None):
            _exits.releases.pop(earlier, None)
            return earlier.holder
        return fixed or secrets.token_hex(8)

    def _keep_for_repeat(self, call: _Unanswered, lasts_s: float) -> None:
        if self._unanswered.setdefault((os.getpid(), call.query_id), call) is call:
            _exits.releases[call] = partial(self._withdraw_unrepeated, call)
            threading.Thread(
                target=self._await_repeat,
                args=(call, _clock.now() + lasts_s),
                name=f"tollgate {call.query_id}",
                daemon=True,
            ).start()

    def _await_repeat(self, call: _Unanswered, over_at: float) -> None:
        """The caller gets its time to repeat the call from when the cluster answers again."""
        while call in _exits.releases and _clock.now() < over_at:
            _clock.sleep(RETRY_S)
            with suppress(TollgateError):
                self.calls.get(call.query_id, self.calls.deadline())
                _clock.sleep(max(LEAST_TIME_TO_REPEAT_S, self.calls.patience_s))
                self._withdraw_unrepeated(call, self.calls.deadline())
                break
        _exits.releases.pop(call, None)

    def _withdraw_unrepeated(self, call: _Unanswered, deadline: float) -> None:
        own = self._is_own(call.query_id, call.holder, deadline, if_unknown=False)
        if own and self._unanswered.get((os.getpid(), call.query_id)) is call:
            self.calls.end(call.query_id, "cancel", None, deadline, call.holder)

    def _withdraw(self, query_id: str, holder: str, deadline: float) -> None:
        """The submit may still be on its way, so an unknown ID is cancelled too."""
        if self._is_own(query_id, holder, deadline, if_unknown=True):
            self.calls.end(query_id, "cancel", None, deadline, holder)

    def _is_own(self, query_id: str, holder: str, deadline: float, *, if_unknown: bool) -> bool:
        """Whether the ID waits or is held for this holder's submit, and not for another's."""
        record = self.calls.get(query_id, deadline)
        if record is None:
            return if_unknown
        live = record.decision == "pending" or (record.held and not record.resumed_by)
        return live and self.calls.first_holder(query_id, deadline) == holder


def _may_be_slowed(query: Query) -> bool:
    can_slow = query.get("can_slow")
    if can_slow is None:
        return query.get("finish_within_s") is not None or query.get("preemptible") is True
    return can_slow is True


def _is_mostly_spent(answer: Answer) -> bool:
    return answer.promised_until - _clock.now() <= answer.record.remaining_s / 2
