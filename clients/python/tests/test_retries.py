"""What a real cluster cannot be made to say on demand, in virtual time."""

import pytest
from virtual import BUSY, World, held

from tollgate import Client, Unavailable


def test_retry_after_bars_one_node_on_503_and_all_on_429(world: World) -> None:
    first, second, _ = world.nodes
    first.script = lambda op, key: BUSY if len(first.asked) == 1 else held(key)
    second.script = lambda op, key: world.slowly(0.1, (429, {}))
    assert world.client(nodes=2).get("q") is not None
    assert [len(first.asked), len(second.asked)] == [2, 1]
    assert first.asked[0][2] <= second.asked[0][2] <= first.asked[1][2] - 1.1


def test_two_nodes_that_are_slow_to_fail_do_not_keep_a_call_from_a_third(world: World) -> None:
    world.nodes[0].script = world.nodes[1].script = lambda op, key: world.slowly(1.2, BUSY)
    assert world.client(nodes=3).get("q") is not None
    assert [len(node.asked) for node in world.nodes] == [1, 1, 1]


def test_patience_ends_with_the_last_cause(world: World) -> None:
    world.node.script = lambda op, key: BUSY
    with pytest.raises(Unavailable, match="Busy"):
        world.client(patience_s=0.5).get("q")


def test_a_query_that_its_tenants_default_keeps_waiting_outlasts_the_patience(world: World) -> None:
    decided_at = world.now + 300
    world.node.script = lambda op, key: world.slowly(1, (202, {})) if world.now < decided_at else held(key)
    assert world.client(patience_s=5).submit({"id": "q", "duration_s": 1, "inputs": []}).may_run


def test_a_held_lease_that_promises_no_time_may_not_run(world: World) -> None:
    world.node.script = lambda op, key: held(key, 0)
    record = world.client().renew("q")
    assert record.held
    assert not record.may_run


def test_a_token_never_travels_in_the_clear_to_another_machine() -> None:
    with pytest.raises(ValueError, match="Use https"):
        Client("http://node.invalid:7000", token="s3cret")
