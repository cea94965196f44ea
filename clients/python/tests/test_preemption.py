"""Preemptible work that cannot slow, in virtual time, and in a program that follows no speeds."""

from collections.abc import Callable

import pytest
from test_speeds import speed
from virtual import BUSY, PLACEMENT, Answer, World, held, usual

from tollgate import Client, Preempted, Query, Reservation, _cover

QUERY: Query = {"id": "q", "duration_s": 60, "preemptible": True, "inputs": []}
RIGID = {**PLACEMENT, "floor": 0, "preemptible": {"rank": 1, "can_slow": False}}
STOP: Answer = 200, {**speed("q", 0)[1], "stop": {"reason": "reclaimed", "message": "It was taken back."}}


def holder(world: World, speeds: Callable[[str], Answer]) -> Client:
    world.node.script = lambda op, key: (
        speeds(key) if op == "speed" else (200, {**usual(op, key)[1], "placement": RIGID})
    )
    return Client("http://node.invalid:1")


def test_a_bare_submit_may_not_run_on_a_lease_that_reserves_nothing(world: World) -> None:
    world.node.script = lambda op, key: held(key, unreserved=True)
    record = Client("http://node.invalid:1").submit(QUERY)
    assert record.held
    assert not record.may_run


def test_the_block_is_entered_only_once_the_work_may_run(world: World) -> None:
    began = world.now
    with holder(world, lambda key: speed(key, int(world.now - began > 20))).reserve(QUERY) as reservation:
        assert 20 < world.now - began < 21
        world.sleep(60)
        assert 1 < reservation.remaining_s <= 2
    assert world.node.first_bodies["submit", "q"]["can_slow"] is False
    assert world.node.ops.count("renew") < 30
    assert world.node.endings == ["complete q"]


@pytest.mark.parametrize(("later", "why", "by_s"), [(STOP, "taken back", 0.6), (BUSY, "confirmed", 2.01)])
def test_a_stop_is_told_in_time_and_cancels_the_query(world: World, later: Answer, why: str, by_s: float) -> None:
    began, answers = world.now, iter([speed("q", 1)])
    told_at: list[float] = []
    client = holder(world, lambda _: next(answers, later))
    with pytest.raises(Preempted, match=why), client.reserve(QUERY, on_lost=lambda _: told_at.append(world.now)):
        world.sleep(5)
    assert told_at[0] - began < by_s
    assert world.node.endings == ["cancel q"]


def test_a_zero_with_no_reason_takes_no_grant_back(world: World) -> None:
    answers = iter([speed("q", 1), speed("q", 0)])
    with holder(world, lambda _: next(answers, speed("q", 1))).reserve(QUERY) as reservation:
        world.sleep(0.7)
        assert reservation.speed.speed == 1
        world.sleep(5)
    assert world.node.endings == ["complete q"]


def test_a_stand_ins_renewals_do_not_outlast_the_grant(world: World) -> None:
    answers = iter([speed("q", 1)])
    client = holder(world, lambda _: next(answers, BUSY))

    def outstay(reservation: Reservation) -> None:
        cover = reservation._promise._cover
        assert cover
        cover.stand_in_has(world.now + 600, cover.times[_cover.HOLDERS_TURN])
        assert reservation.remaining_s <= 2
        world.sleep(2.01)
        assert not reservation.may_run

    with pytest.raises(Preempted, match="confirmed"), client.reserve(QUERY) as reservation:
        outstay(reservation)
    assert world.node.endings == ["cancel q"]


def test_a_query_that_never_gets_its_spare_is_cancelled(world: World) -> None:
    with pytest.raises(Preempted, match="before it started"), holder(world, lambda key: speed(key, 0)).reserve(QUERY):
        pytest.fail("It had no spare.")
    assert world.node.endings == ["cancel q"]


def test_a_replacement_runs_on_while_the_sites_pass_the_spare_to_it(world: World) -> None:
    began = world.now
    with holder(world, lambda key: speed(key, int(key == "q" or world.now - began > 1))).reserve(QUERY) as reservation:
        reservation.replace({**QUERY, "id": "next"})
        world.sleep(5)
    assert world.node.endings == ["complete q", "complete next"]
