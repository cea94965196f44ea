"""Many leases are renewed in one request, in virtual time."""

from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from typing import Any

from test_leases import on_renewal, query
from virtual import BUSY, Answer, World, ended, held, usual

from tollgate import LeaseLost, Reservation


class Cluster:
    def __init__(self, world: World) -> None:
        self.rounds: list[tuple[str, dict[str, Any]]] = []
        self.not_renewed: list[str] = []
        self.down: dict[str, list[str]] = {}
        self.refusal: Answer | None = None
        self.forgotten = ""
        world.node.groups = self.answer

    def answer(self, name: str, body: dict[str, Any]) -> Answer:
        self.rounds.append((name, body))
        if name == self.forgotten:
            return 409, {"detail": "The group has ended."}
        told = {"remaining_s": 30, "not_renewed": self.not_renewed, "down": self.down}
        return self.refusal or (200, {"group": name, "round": body["round"], **told})


@contextmanager
def ten_leases(world: World) -> Iterator[list[Reservation]]:
    client = world.client()
    with suppress(LeaseLost), ExitStack() as blocks:
        yield [blocks.enter_context(client.reserve(query(f"q{n}@a"))) for n in range(10)]
    # The group's thread ends at its next round.
    world.sleep(30)


def test_many_leases_take_one_request_for_each_third_of_their_length(world: World) -> None:
    cluster = Cluster(world)
    with ten_leases(world) as leases:
        cluster.down = {"q3@a": ["fra"]}
        world.sleep(95)
        assert all(lease.may_run for lease in leases)
        assert [lease.id for lease in leases if lease.down] == ["q3@a"]
    assert "renew" not in world.node.ops
    assert [body["round"] for _, body in cluster.rounds] == list(range(1, 10))
    assert len(cluster.rounds[0][1]["add"]) == 10


def test_a_lease_that_is_no_longer_kept_is_dropped(world: World) -> None:
    cluster = Cluster(world)
    with ten_leases(world) as leases:
        world.sleep(15)
        leases[0].stop_renewing()
        leases[1].replace(query("next@a"))
        world.sleep(60)
        assert leases[1].may_run
    assert sorted(cluster.rounds[1][1]["drop"]) == ["q0@a", "q1@a"]
    assert any("next@a" in body["add"] for _, body in cluster.rounds)


def test_a_lease_that_is_not_renewed_is_asked_about_by_itself(world: World) -> None:
    cluster = Cluster(world)
    world.node.script = on_renewal(lambda key: ended(key, "cancelled", 409) if key == "q0@a" else held(key))
    with ten_leases(world) as leases:
        world.sleep(15)
        cluster.not_renewed = ["q0@a", "q1@a"]
        world.sleep(6)
        assert leases[0].lost.is_set()
        cluster.not_renewed = []
        world.sleep(60)
        assert all(lease.may_run for lease in leases[1:])
    assert world.node.ops.count("renew") == 2


def test_a_lease_that_is_not_renewed_is_promised_nothing(world: World) -> None:
    Cluster(world).not_renewed = ["q0@a"]
    world.node.script = lambda op, key: BUSY if op == "renew" else usual(op, key)
    with ten_leases(world) as leases:
        world.sleep(31)
        assert [lease.may_run for lease in leases] == [False, *[True] * 9]


def test_a_round_with_no_answer_is_repeated_unchanged_until_the_promises_end(world: World) -> None:
    cluster = Cluster(world)
    with ten_leases(world) as leases:
        world.sleep(15)
        cluster.refusal = BUSY
        world.sleep(10)
        leases[0].stop_renewing()
        world.sleep(14)
        assert all(lease.may_run for lease in leases[1:])
        world.sleep(2)
        assert all(lease.lost.is_set() for lease in leases[1:])
    assert all(sent == cluster.rounds[1] for sent in cluster.rounds[1:])


def test_a_group_that_the_cluster_does_not_know_is_stated_again_under_a_new_name(world: World) -> None:
    cluster = Cluster(world)
    with ten_leases(world) as leases:
        world.sleep(15)
        cluster.forgotten = cluster.rounds[0][0]
        world.sleep(60)
        assert all(lease.may_run for lease in leases)
    name, body = cluster.rounds[2]
    assert (name != cluster.forgotten, body["round"], len(body["add"])) == (True, 1, 10)


def test_a_cluster_with_no_groups_gets_single_renewals_until_it_has_them(world: World) -> None:
    cluster = Cluster(world)
    cluster.refusal = 404, {"detail": "No such path."}
    with ten_leases(world) as leases:
        world.sleep(35)
        assert (len(cluster.rounds), world.node.ops.count("renew")) == (1, 30)
        cluster.refusal = None
        world.sleep(20)
        world.node.asked.clear()
        world.sleep(60)
        assert world.node.ops == []
        assert all(lease.may_run for lease in leases)
