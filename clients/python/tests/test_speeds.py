"""The following of speeds, in virtual time. Each query needs 10 cores at site a for 60 s."""

from collections.abc import Callable

import pytest
from virtual import BUSY, Answer, World, ended, usual

from tollgate import Client, GaveUp, LeaseLost, Query, Refused, Reservation

QUERY: Query = {"id": "q", "duration_s": 60, "finish_within_s": 70, "inputs": []}


def speed(query_id: str, share: float) -> Answer:
    return 200, {"id": query_id, "speed": share, "cores": {"a": 10 * share}, "valid_s": 2}


def follower(world: World, floor: float, speeds: Callable[[str], Answer]) -> Client:
    placement = {
        "parts": [{"input": 0, "share": 1, "site": "a", "route": ["a"], "result_route": ["a"]}],
        "reserved": {"millicores": {"a": 10_000 * floor}, "kbps": {}},
        "usd": 0,
        "floor": floor,
        "deadline": {"finish_within_s": 70, "shortest_s": 60},
    }
    world.node.script = lambda op, key: (
        speeds(key) if op == "speed" else (200, {**usual(op, key)[1], "placement": placement})
    )
    return Client("http://node.invalid:1", follow_speeds=True)


def work(world: World, reservation: Reservation, steps: int) -> None:
    for _ in range(steps):
        reservation.pace()
        world.sleep(0.1)


def test_the_listener_hears_each_change_and_the_fall_to_the_floor(world: World) -> None:
    answers = iter([BUSY, speed("q", 1), speed("q", 1), speed("q", 0.5)])
    heard: list[float] = []
    client = follower(world, 0.25, lambda _: next(answers, BUSY))
    with client.reserve(QUERY, on_speed=lambda told: heard.append(told.cores["a"])):
        world.sleep(5)
        assert heard == [2.5, 10, 5, 2.5]


def test_a_speed_runs_out_counted_from_when_it_was_asked_for(world: World) -> None:
    with follower(world, 0.25, lambda key: world.slowly(1.5, speed(key, 1))).reserve(QUERY) as reservation:
        world.sleep(1.9)
        assert reservation.speed.speed == 1
        world.now += 0.2
        assert reservation.speed.speed == 0.25


@pytest.mark.parametrize("share", [0.25, 0.6, 1])
def test_paced_work_takes_as_long_as_its_speed_says_and_reports_its_time(world: World, share: float) -> None:
    began = world.now
    with follower(world, 0.25, lambda key: speed(key, share)).reserve(QUERY) as reservation:
        work(world, reservation, 100)
        reservation.actual = {"gb": 7}
    assert world.now - began == pytest.approx(10 / share, rel=0.02)
    assert world.node.first_bodies["complete", "q"]["actual"] == {"gb": 7, "full_speed_s": pytest.approx(10, rel=0.02)}


def test_a_query_with_no_floor_gives_up_once_full_speed_would_be_late(world: World) -> None:
    began = world.now
    with pytest.raises(GaveUp), follower(world, 0, lambda key: speed(key, 0)).reserve(QUERY) as reservation:
        reservation.pace()
    assert 10 < world.now - began < 11
    assert world.node.endings == ["cancel q"]


def test_a_cancellation_is_heard_with_the_next_speed(world: World) -> None:
    client = follower(world, 0.5, lambda key: world.slowly(0.1, ended(key, "cancelled", 409)))
    with pytest.raises(LeaseLost, match="cancelled"), client.reserve(QUERY) as reservation:
        work(world, reservation, 5)


def test_a_replacement_has_its_own_speed_and_the_old_query_is_completed_untimed(world: World) -> None:
    with follower(world, 0.25, lambda key: speed(key, 1 if key == "q" else 0.5)).reserve(QUERY) as reservation:
        world.sleep(1)
        reservation.replace({**QUERY, "id": "next"})
        assert reservation.speed.speed == 0.25
        world.sleep(1)
        assert reservation.speed.speed == 0.5
    assert world.node.endings == ["complete q", "complete next"]
    assert "actual" not in world.node.first_bodies["complete", "q"]


def test_a_resumed_query_reports_no_time(world: World) -> None:
    with follower(world, 0.25, lambda key: speed(key, 1)).resume("q"):
        world.sleep(1)
    assert "actual" not in world.node.first_bodies["complete", "q"]


def test_a_client_that_follows_no_speeds_asks_for_a_full_floor(world: World) -> None:
    with world.client().reserve(QUERY):
        assert world.node.first_bodies["submit", "q"]["can_slow"] is False


def test_a_client_that_follows_no_speeds_cannot_resume_part_of_a_reservation(world: World) -> None:
    follower(world, 0.25, lambda key: speed(key, 1))
    with pytest.raises(Refused, match="follow_speeds"), world.client().resume("q"):
        pass
    assert world.node.ops == ["resume"]


def test_a_repeated_submit_says_how_much_of_its_deadline_is_spent(world: World) -> None:
    waits = iter([(202, {"id": "q", "decision": "pending"})] * 5)
    world.node.script = lambda op, key: world.slowly(1, next(waits, usual(op, key)))
    world.client().submit(QUERY)
    assert world.node.last_path.endswith("&waited_s=5.000")
    world.client().submit({"id": "plain", "duration_s": 60, "inputs": []})
    assert "waited_s" not in world.node.last_path
