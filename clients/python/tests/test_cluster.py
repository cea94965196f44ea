"""The client against real nodes. Leases and waits are long, so that no outcome depends on the machine's speed."""

import json
import os
import re
import signal
import subprocess
import threading
import time
import uuid
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from typing import Any
from urllib.request import urlopen

import pytest
from conftest import TOLLGATE, until

from tollgate import Client, Conflict, LeaseLost, NotAdmitted, Query, Refused, _clock

Nodes = list[dict[str, Any]]


@pytest.fixture
def client(nodes: Nodes) -> Client:
    return Client([node["url"] for node in nodes], patience_s=300)


def query(cores: float = 1, lease_s: float = 600) -> Query:
    return {
        "id": f"py+{uuid.uuid4().hex}@fra",
        "duration_s": 60,
        "lease_s": lease_s,
        "max_wait_s": 300,
        "compute_sites": ["fra"],
        "inputs": [{"sites": ["fra"], "gb": 1, "cores": cores}],
    }


def lease_state(client: Client, asked: Query) -> str | None:
    record = client.get(asked["id"])
    return record.lease_state if record else None


@contextmanager
def paused(node: dict[str, Any]) -> Iterator[None]:
    os.kill(node["pid"], signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(node["pid"], signal.SIGCONT)


def test_a_new_id_is_fresh_and_has_a_home(client: Client) -> None:
    first, second = client.new_id("job", "fra"), client.new_id("job", "fra")
    assert first != second
    assert first.startswith("job.")
    assert first.endswith("@fra")
    with client.reserve({**query(), "id": first}) as reservation:
        assert reservation.may_run


def test_a_block_holds_its_lease_and_then_completes(client: Client) -> None:
    asked = query()
    with client.reserve(asked) as reservation:
        assert reservation.placement.sites == ["fra"]
        assert reservation.placement.millicores["fra"] >= 1000
        assert lease_state(client, asked) == "held"
        reservation.actual = {"gb": 1, "core_s": 4}
    assert not reservation.may_run
    assert lease_state(client, asked) == "completed"
    with pytest.raises(NotAdmitted, match="already ended: completed"), client.reserve(asked):
        pytest.fail("an ended admission must not run again")


def test_of_two_blocks_with_one_id_only_the_first_runs(client: Client) -> None:
    asked = query()
    with client.reserve(asked):
        with pytest.raises(NotAdmitted, match="held by another"), client.reserve(asked):
            pytest.fail("it ran twice")
        with pytest.raises(Conflict), client.reserve({**asked, "duration_s": 61}):
            pytest.fail("a different query ran")
        assert client.submit(asked).may_run
    assert lease_state(client, asked) == "completed"


def test_a_submitted_query_can_be_resumed_once_its_promise_has_run_out(client: Client) -> None:
    asked, sent_at = query(lease_s=20), time.monotonic()
    promised_s = client.submit(asked).remaining_s
    with client.resume(asked["id"]) as reservation:
        assert time.monotonic() > sent_at + promised_s
        assert reservation.may_run
    assert lease_state(client, asked) == "completed"


def test_a_resumed_query_is_replaced_only_by_its_holder(client: Client) -> None:
    asked, grown = query(lease_s=20), query()
    client.submit(asked)
    with client.resume(asked["id"]) as reservation:
        assert client.submit({**query(), "replaces": asked["id"]}).reason == "not_held"
        reservation.replace(grown)
    assert lease_state(client, grown) == "completed"


def test_an_earlier_holder_that_is_refused_its_replacement_ends_nothing(client: Client) -> None:
    asked = query()

    def hold() -> None:
        with client.reserve(asked) as earlier:
            client._calls.resume(asked["id"], "successor")
            earlier.replace(query())

    with pytest.raises(NotAdmitted):
        hold()
    assert lease_state(client, asked) == "held"
    client.cancel(asked["id"], holder="successor")


def test_a_shrink_gives_room_back_once_the_work_has_moved(client: Client) -> None:
    def has_room() -> bool:
        return client.quote({**query(cores=50), "value": 1e6}).decision == "admit"

    with client.reserve(query(cores=90)) as reservation:
        reservation.replace(query(cores=10))
        assert not has_room()
        reservation.moved()
        until(has_room)


def test_a_block_grows_and_keeps_what_it_has_if_it_cannot(client: Client) -> None:
    small, large = query(cores=60), query(cores=100)
    with client.reserve(small) as reservation:
        with pytest.raises(NotAdmitted, match="never_fits"):
            reservation.replace(query(cores=1000))
        assert lease_state(client, small) == "held"
        reservation.replace(large)
        assert lease_state(client, small) == "completed"
        assert reservation.placement.millicores["fra"] >= 100_000
        assert reservation.down == []
    assert lease_state(client, large) == "completed"


def test_a_block_hears_what_is_down(nodes: Nodes) -> None:
    agent = next(node for node in nodes if node["role"] == "agent" and node["site"] != "fra")
    site = agent["site"]
    asked: Query = {**query(), "compute_sites": [site], "inputs": [{"sites": [site], "gb": 1, "cores": 1}]}
    client = Client([node["url"] for node in nodes if node is not agent], patience_s=300)
    with client.reserve(asked) as reservation:
        assert reservation.down == []

        def renewed_down() -> list[str]:
            # Its own thread is made to renew at once, so the lease can be long.
            with reservation._changed:
                reservation._renew_at = 0
                reservation._changed.notify_all()
            return list(reservation.down)

        with paused(agent):
            until(renewed_down)
            assert reservation.down == [site]
            assert client.renew(asked["id"]).down == [site]
        until(lambda: not renewed_down())


def test_an_exception_cancels(client: Client) -> None:
    asked = query()
    with pytest.raises(ZeroDivisionError), client.reserve(asked):
        raise ZeroDivisionError
    assert lease_state(client, asked) == "cancelled"


def test_a_rejection_says_why(client: Client) -> None:
    asked = query(cores=1000)
    assert client.quote(asked).reason == "never_fits"
    assert client.get(asked["id"]) is None
    with pytest.raises(NotAdmitted, match="never_fits") as rejected, client.reserve(asked):
        pytest.fail("a rejected query must not run")
    assert not rejected.value.record.retryable


def test_a_query_waits_for_room(client: Client) -> None:
    first, second = query(cores=100), query(cores=100)
    assert client.submit(first).may_run

    def make_room() -> None:
        until(lambda: client.get(second["id"]))
        client.complete(first["id"])

    threading.Thread(target=make_room).start()
    with client.reserve(second) as reservation:
        assert reservation.may_run
        assert lease_state(client, first) == "completed"


@pytest.mark.parametrize("actual", [{"gb": -1}, {"gigabytes": 1}, {"gb": float("nan")}, {"gb": object()}])
def test_a_bad_actual_is_raised_once_the_query_is_completed(client: Client, actual: Any) -> None:
    asked = query()
    with pytest.raises((Refused, ValueError, TypeError)), client.reserve(asked) as reservation:
        reservation.actual = actual
    assert lease_state(client, asked) == "completed"


def test_bad_queries_are_refused_with_the_cause(client: Client) -> None:
    asked = query()
    client.submit(asked)
    with pytest.raises(Conflict) as conflict:
        client.submit({**asked, "duration_s": 61})
    assert conflict.value.record.decision == "admit"
    client.cancel(asked["id"])
    with pytest.raises(Refused, match="duration_s"):
        client.submit({**query(), "duration_s": -1})


@pytest.mark.parametrize("fields", [{}, {"id": ""}, {"id": 17}, {"id": "dag/task@fra"}, {"id": "two words"}])
def test_a_missing_or_bad_id_is_named(client: Client, fields: dict[str, Any]) -> None:
    asked: Any = {name: value for name, value in query().items() if name != "id"} | fields
    with pytest.raises(Refused, match=r"^id: "):
        client.submit(asked)


def test_a_paused_node_is_passed_over(nodes: Nodes) -> None:
    agent, other = [node for node in nodes if node["role"] == "agent" and node["site"] != "fra"][:2]
    with paused(agent), Client([agent["url"], other["url"]], patience_s=300).reserve(query()) as reservation:
        assert reservation.may_run


def test_a_holder_gets_idle_cores_and_gives_them_back_and_onlookers_see_that(client: Client, nodes: Nodes) -> None:
    follower = Client(nodes[0]["url"], patience_s=300, follow_speeds=True)

    def timed(cores: float) -> Query:
        return {**query(cores), "tenant": "patient", "finish_within_s": 6000}

    def tollgate(*words: str) -> str:
        return subprocess.check_output([TOLLGATE, *words, "--url", nodes[0]["url"], "--patience", "300"], text=True)

    for _ in range(8):
        with follower.reserve(timed(1)):
            pass
    with client.reserve(timed(1)) as unaware:
        assert unaware.placement.floor == 1
    with follower.reserve(timed(100)) as reservation:
        assert 0 < reservation.placement.floor < 0.1
        until(lambda: reservation.speed.speed > 0.9)
        with client.reserve({**query(60), "value": 1e6}):
            until(lambda: 0.3 < reservation.speed.speed < 0.41)
            assert "It is slowed by fra" in tollgate("explain", reservation.id)
            listed = json.loads(tollgate("queries", "--tenant", "patient", "--json"))
            assert (listed["floor"], listed["limited_by"]) == (reservation.placement.floor, "fra")


def test_rigid_work_is_told_why_it_must_stop_for_a_reservation(client: Client, nodes: Nodes) -> None:
    url = nodes[0]["url"]

    def stop_reason() -> str:
        """A stalled node stops the work too, for another reason."""
        batch = client.submit(
            {**query(90), "preemptible": True, "can_slow": False, "max_wait_s": 200, "lease_s": 1000}
        ).id

        def speed() -> Any:
            return json.load(urlopen(f"{url}/v1/queries/{batch}/speed?timeout_s=60", b""))

        until(lambda: speed()["speed"] == 1)
        with client.reserve({**query(60), "value": 1e6}):
            until(lambda: speed()["speed"] == 0)
        reason: str = speed().get("stop", {}).get("reason", "")
        assert client.cancel(batch).lease_state == "cancelled"
        assert "is preemptible" in subprocess.check_output(
            [TOLLGATE, "explain", batch, "--url", url, "--patience", "300"], text=True
        )
        return reason

    until(lambda: stop_reason() == "reclaimed")
    assert re.search(r'preemptions_total{reason="reclaimed"} [1-9]', urlopen(url + "/metrics").read().decode())


@pytest.mark.parametrize(
    ("field", "value"), [("can_slow", "maybe"), ("preemptible", "yes please"), ("finish_within_s", "soon")]
)
def test_a_bad_field_about_speeds_is_refused_by_name(client: Client, field: str, value: object) -> None:
    asked: Any = {**query(), field: value}
    with pytest.raises(Refused, match=field), client.reserve(asked):
        pass


def leases_added_to_groups(nodes: Nodes) -> float:
    pages = (urlopen(node["url"] + "/metrics").read().decode() for node in nodes)
    return sum(float(count) for page in pages for count in re.findall(r'group_leases_total{change="added"} (.*)', page))


def test_a_group_renews_many_leases_and_tells_of_a_cancellation(
    client: Client, nodes: Nodes, monkeypatch: pytest.MonkeyPatch
) -> None:
    # Rounds come each second, though the leases are long.
    monkeypatch.setattr("tollgate.reservation.due_at", lambda until: _clock.now() + 1)
    monkeypatch.setattr("tollgate._groups.due_at", lambda until: _clock.now() + 1)
    before = leases_added_to_groups(nodes)
    with suppress(LeaseLost), ExitStack() as blocks:
        held = [blocks.enter_context(client.reserve(query(lease_s=60))) for _ in range(10)]
        until(lambda: leases_added_to_groups(nodes) >= before + 10)
        client.cancel(held[0].id)
        until(held[0].lost.is_set)
        assert all(other.may_run for other in held[1:])
