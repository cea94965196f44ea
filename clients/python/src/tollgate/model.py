"""Queries as plain dictionaries, and replies as values."""

from __future__ import annotations

from dataclasses import dataclass, field
from typing import Any, TypedDict


class _RequiredInput(TypedDict):
    sites: list[str]
    gb: float
    cores: float


class Input(_RequiredInput, total=False):
    name: str
    output_gb: float
    splittable: bool
    group: str
    allowed_sites: list[str]
    days: int
    resources: dict[str, float]


class _RequiredQuery(TypedDict):
    id: str
    duration_s: float
    inputs: list[Input]


class Query(_RequiredQuery, total=False):
    value: float
    tenant: str
    labels: dict[str, str]
    result_site: str
    max_wait_s: float
    max_usd: float
    lease_s: float
    compute_sites: list[str]
    single_site: bool
    replaces: str
    finish_within_s: float
    can_slow: bool
    preemptible: bool


class Actual(TypedDict, total=False):
    """What a query really used."""

    gb: float
    core_s: float
    link_bytes: dict[str, int]
    full_speed_s: float


@dataclass(frozen=True)
class Part:
    """A share of one input, read along `route` and processed at `site`."""

    input: int
    share: float
    site: str
    route: list[str]
    result_route: list[str]


@dataclass(frozen=True)
class Deadline:
    """The query's own or its tenant's default, and the least time that it is likely to need at full speed."""

    finish_within_s: float
    shortest_s: float


@dataclass(frozen=True)
class Speed:
    """A fraction of full speed, the cores that this allows at each site, and the site or link that slows it."""

    speed: float
    cores: dict[str, float]
    limited_by: str | None


@dataclass(frozen=True)
class Placement:
    """`floor` is the speed that is reserved, from 0 to 1. It is under 1 only with a deadline, or if `preemptible`.

    `rigid` work is preemptible and cannot slow, so it runs at full speed or is stopped.
    `resources` has the memory, GPUs and the like by site and name. They are reserved in full, whatever the floor.
    """

    parts: list[Part]
    millicores: dict[str, int]
    kbps: dict[str, int]
    usd: float
    floor: float = 1
    deadline: Deadline | None = None
    preemptible: bool = False
    rigid: bool = False
    resources: dict[str, dict[str, float]] = field(default_factory=dict)

    @property
    def sites(self) -> list[str]:
        """Where work runs."""
        return list(dict.fromkeys(part.site for part in self.parts))

    @staticmethod
    def from_json(body: dict[str, Any]) -> Placement:
        parts = [Part(p["input"], p["share"], p["site"], p["route"], p["result_route"]) for p in body["parts"]]
        reserved, terms = body["reserved"], body.get("deadline")
        deadline = Deadline(terms["finish_within_s"], terms["shortest_s"]) if terms else None
        floor, preemptible = body.get("floor", 1), "preemptible" in body
        rigid = preemptible and not body["preemptible"]["can_slow"]
        resources = reserved.get("resources", {})
        return Placement(
            parts, reserved["millicores"], reserved["kbps"], body["usd"], floor, deadline, preemptible, rigid, resources
        )


@dataclass(frozen=True)
class Blocker:
    """What stood in the way, in millicores, kbit/s, or thousandths of a resource such as `fra/memory_gb`."""

    resource: str
    needed: int
    free: int


@dataclass(frozen=True)
class Record:
    """What the cluster said about an ID.

    `decision` is admit, reject or, from `Client.get` only, pending. `lease_state` is held, completed, cancelled or
    expired. `json` is the whole reply, with any fields that are newer than this client.
    """

    id: str
    decision: str
    placement: Placement | None
    lease_state: str | None
    remaining_s: float
    reason: str | None
    retryable: bool
    value_needed: float | None
    blocked_by: list[Blocker]
    message: str
    json: dict[str, Any]

    @property
    def held(self) -> bool:
        """Whether the lease had not ended when the cluster answered."""
        return self.lease_state == "held"

    @property
    def may_run(self) -> bool:
        """Whether the cluster promised any time when it answered, on the terms that the query asked for."""
        return self.held and self.remaining_s > 0 and not self.json.get("lease", {}).get("unreserved", False)

    @property
    def resumed_by(self) -> str | None:
        """The holder that has last taken the lease over, if any has."""
        holder: str | None = self.json.get("lease", {}).get("resumed", {}).get("holder")
        return holder

    @property
    def resume_wait_s(self) -> float:
        """How long an earlier holder may still be running."""
        return float(self.json.get("lease", {}).get("resumed", {}).get("wait_s", 0))

    @property
    def preempted_at(self) -> str | None:
        """The site, link or budget whose loss stopped the query, if the cluster has stopped it."""
        at: str | None = self.json.get("lease", {}).get("preempted", {}).get("at")
        return at

    @property
    def down(self) -> list[str]:
        """The placement's sites and links that have stopped answering."""
        return list(self.json.get("lease", {}).get("down", []))

    @staticmethod
    def from_json(body: dict[str, Any]) -> Record:
        lease = body.get("lease", {})
        return Record(
            id=body["id"],
            decision=body["decision"],
            placement=Placement.from_json(body["placement"]) if "placement" in body else None,
            lease_state=lease.get("state"),
            remaining_s=lease.get("remaining_s", 0.0),
            reason=body.get("reason"),
            retryable=body.get("retryable", False),
            value_needed=body.get("value_needed"),
            blocked_by=[Blocker(b["resource"], b["needed"], b["free"]) for b in body.get("blocked_by", [])],
            message=body.get("message", ""),
            json=body,
        )
