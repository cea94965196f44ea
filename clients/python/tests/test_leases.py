"""The keeping of a lease, in virtual time."""

from collections.abc import Callable

import pytest
from virtual import BUSY, Answer, FakeNode, World, ended, held, usual

from tollgate import LeaseLost, NotAdmitted, Query, Reservation, Unavailable


def query(query_id: str = "q", lease_s: float = 30) -> Query:
    return {"id": query_id, "duration_s": 60, "lease_s": lease_s, "inputs": []}


def on_renewal(answer: Callable[[str], Answer]) -> Callable[[str, str], Answer]:
    return lambda op, key: answer(key) if op == "renew" else usual(op, key)


def lose(world: World, why: str, work: Callable[[Reservation], object]) -> list[tuple[str, float]]:
    """Returns what `on_lost` was told, and how long after the admission."""
    told: list[tuple[str, float]] = []
    began = world.now
    holding = world.client().reserve(query(), on_lost=lambda reason: told.append((reason, world.now - began)))
    with pytest.raises(LeaseLost, match=why), holding as reservation:
        work(reservation)
    assert reservation.lost.is_set()
    return told


def test_a_block_outlives_lease_s_and_hears_what_is_down(world: World) -> None:
    world.node.script = on_renewal(lambda key: held(key, down=["fra"]))
    with world.client().reserve(query()) as reservation:
        world.sleep(95)
        assert reservation.may_run
        assert reservation.down == ["fra"]
    assert world.node.ops == ["submit", *["renew"] * 9, "complete"]


def test_an_admission_whose_promise_was_spent_waiting_is_renewed_first(world: World) -> None:
    world.node.script = lambda op, key: world.slowly(40 if op == "submit" else 0, usual(op, key))
    with world.client().reserve(query()) as reservation:
        assert reservation.remaining_s == 30


def test_the_holder_hears_of_a_cancellation(world: World) -> None:
    world.node.script = on_renewal(lambda key: ended(key, "cancelled", 409))
    assert lose(world, "cancelled", lambda _: world.sleep(11)) == [("The lease has ended: cancelled.", 10)]


def test_a_cancellation_that_only_the_completion_shows_is_raised(world: World) -> None:
    world.node.script = lambda op, key: held(key) if op == "submit" else ended(key, "cancelled")
    lose(world, "cancelled", lambda _: None)


@pytest.mark.parametrize("stuck_s", [0, 100])
def test_a_lease_that_cannot_be_renewed_is_lost_at_its_end_and_for_good(world: World, stuck_s: float) -> None:
    world.node.script = on_renewal(lambda key: world.slowly(stuck_s, held(key, 600)) if stuck_s else BUSY)
    told = lose(world, "could not be renewed", lambda _: world.sleep(200))
    assert [after_s for _, after_s in told] == [30]


@pytest.mark.parametrize(("lease_s", "commit_s"), [(10, 2.2), (30, 2.5), (30, 7)])
def test_a_lease_outlives_a_cell_that_takes_seconds_to_commit(world: World, lease_s: float, commit_s: float) -> None:
    def slow_down(node: FakeNode) -> None:
        def renew(key: str) -> Answer:
            gives_up_s = max(1.8, float(node.last_path.split("timeout_s=")[1]) + 1)
            return world.slowly(min(commit_s, gives_up_s), held(key, lease_s) if commit_s < gives_up_s else BUSY)

        node.script = lambda op, key: (
            renew(key) if op == "renew" else held(key, lease_s) if op == "submit" else usual(op, key)
        )

    for node in world.nodes:
        slow_down(node)
    with world.client(nodes=3).reserve(query(lease_s=lease_s)) as reservation:
        world.sleep(200)
        assert reservation.may_run


def test_a_replaced_query_is_completed_once_the_work_has_moved_and_the_new_one_is_kept(world: World) -> None:
    def script(op: str, key: str) -> Answer:
        if (op, key) == ("renew", "old"):
            return ended(key, "completed", 409)
        return world.slowly(12 if (op, key) == ("submit", "new") else 0, usual(op, key))

    world.node.script = script
    with world.client().reserve(query("old")) as reservation:
        reservation.replace(query("new"))
        world.sleep(5)
        assert (world.node.endings, reservation.time_to_move_s) == ([], 13)
        reservation.moved()
        assert (world.node.endings, reservation.time_to_move_s) == (["complete old"], 0)
        world.sleep(100)
    assert world.node.endings == ["complete old", "complete new"]


def test_leaving_the_block_gives_up_the_room_that_is_still_kept(world: World) -> None:
    with world.client().reserve(query("first")) as reservation:
        reservation.replace(query("second"))
        world.sleep(31)
        reservation.replace(query("third"))
    assert world.node.endings == ["complete second", "complete third"]


def test_an_unheard_admission_is_cancelled_unless_its_call_is_repeated(world: World) -> None:
    client = world.client(patience_s=1)
    world.node.script = lambda op, key: BUSY
    for key in ("dropped", "repeated"):
        with pytest.raises(Unavailable), client.reserve(query(key, 600)):
            pytest.fail("it ran")
    world.sleep(60)
    world.node.script = usual
    world.sleep(4)
    with client.reserve(query("repeated")) as reservation:
        assert reservation._holder == world.node.first_bodies["submit", "repeated"]["labels"]["tollgate.holder"]
        world.sleep(60)
    assert world.node.endings == ["cancel dropped", "complete repeated"]


def test_a_resumed_holders_repeated_replacement_is_not_withdrawn(world: World) -> None:
    answers = {"grown": BUSY}

    def script(op: str, key: str) -> Answer:
        if key == "q" and op != "complete":
            return held(key, resumed={**world.node.first_bodies["resume", key], "wait_s": 0})
        return answers.get(key) or usual(op, key)

    world.node.script = script
    with world.client(patience_s=1).resume("q") as reservation:
        with pytest.raises(Unavailable):
            reservation.replace(query("grown", 600))
        answers.clear()
        reservation.replace(query("grown", 600))
        reservation.moved()
        world.sleep(60)
    assert world.node.endings == ["complete q", "complete grown"]


def test_a_resume_waits_for_the_decision_and_then_for_the_earlier_holder(world: World) -> None:
    decided_at, alone_at = world.now + 100, world.now + 200

    def script(op: str, key: str) -> Answer:
        if world.now < decided_at:
            return world.slowly(1, (202, {}))
        resumed = {**world.node.first_bodies["resume", key], "wait_s": max(0, alone_at - world.now)}
        return usual(op, key) if op == "complete" else held(key, resumed=resumed)

    world.node.script = script
    with world.client().resume("q"):
        assert alone_at <= world.now < alone_at + 1
        assert world.node.ops.count("renew") >= 10


def test_a_resume_that_a_later_one_overtakes_does_not_run_and_says_so(world: World) -> None:
    world.node.script = lambda op, key: held(key, resumed={"holder": "later", "wait_s": 5})
    with pytest.raises(NotAdmitted, match="held by another"), world.client().resume("q"):
        pytest.fail("it ran")
    assert world.node.first_bodies["cancel", "q"] == world.node.first_bodies["resume", "q"]


@pytest.mark.parametrize("renewals_get_through", [True, False])
def test_a_holder_whose_query_is_resumed_says_when_it_has_stopped(world: World, renewals_get_through: bool) -> None:
    def script(op: str, key: str) -> Answer:
        if op == "renew" and not renewals_get_through:
            return BUSY
        return held(key) if op == "submit" else held(key, resumed={"holder": "later", "wait_s": 0})

    def work(_: Reservation) -> None:
        world.sleep(40)
        assert world.node.endings == []

    world.node.script = script
    lose(world, "resumed" if renewals_get_through else "in time", work)
    holder = world.node.first_bodies["submit", "q"]["labels"]["tollgate.holder"]
    assert world.node.endings == ["cancel q"]
    assert world.node.first_bodies["cancel", "q"] == {"holder": holder}


def test_a_resume_starts_within_a_second_of_the_earlier_holders_ending(world: World) -> None:
    stopped_at = world.now + 2.5

    def script(op: str, key: str) -> Answer:
        resumed = {**world.node.first_bodies["resume", key], "wait_s": 25 if world.now < stopped_at else 0}
        return usual(op, key) if op == "complete" else held(key, resumed=resumed)

    world.node.script = script
    with world.client().resume("q"):
        assert stopped_at <= world.now <= stopped_at + 1
