"""Topologies, queries and HTTP."""

import itertools
import json
import ssl
from collections.abc import Iterable
from http.client import HTTPConnection, HTTPException, HTTPSConnection
from typing import Any
from urllib.parse import urlsplit

Json = dict[str, Any]
Reply = tuple[int, Any]


def estate(
    cores: dict[str, int], links: Iterable[tuple[str, str, float, float]] = (), rtt_ms: int = 5, **more: Any
) -> Json:
    """One region. A link is its two ends, its Gbit/s and its dollars a GB."""
    return {
        "sites": [{"name": name, "region": "r", "servers": 1, "cores_per_server": n} for name, n in cores.items()],
        "links": [{"a": a, "b": b, "gbps": gbps, "usd_per_gb": usd, "rtt_ms": rtt_ms} for a, b, gbps, usd in links],
        **more,
    }


def mesh(regions: dict[str, str], cores: int = 100, **more: Any) -> Json:
    """`regions` maps each site to its region. Every pair of sites has a link."""
    links = [(a, b, 10, 0.02) for a, b in itertools.combinations(regions, 2)]
    topology = estate(dict.fromkeys(regions, cores), links, rtt_ms=2, **more)
    for site in topology["sites"]:
        site["region"] = regions[site["name"]]
    return topology


def query(cores: float, site: str = "a", gb: float = 0, **more: Any) -> Json:
    return {"duration_s": 60, "inputs": [{"sites": [site], "gb": gb, "cores": cores}], **more}


def pinned(cores: float, site: str = "a", **more: Any) -> Json:
    """A query that can run only at that site, and that no price refuses."""
    inputs = [{"sites": [site], "allowed_sites": [site], "gb": 0, "cores": cores}]
    return {"duration_s": 10, "value": 1e9, "inputs": inputs, **more}


def outcome(record: Json) -> str:
    return record.get("reason") or record.get("decision") or str(record)


def http(
    method: str,
    url: str,
    body: Any = None,
    headers: dict[str, str] | None = None,
    timeout_s: float = 60,
    tls: ssl.SSLContext | None = None,
) -> Reply:
    """The status and the body, as JSON if it is that. The status is 0 if no answer came."""
    place = urlsplit(url).netloc
    connection = (
        HTTPSConnection(place, timeout=timeout_s, context=tls) if tls else HTTPConnection(place, timeout=timeout_s)
    )
    try:
        data = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
        connection.request(method, url.partition(place)[2], data, headers or {})
        reply = connection.getresponse()
        text = reply.read().decode(errors="replace")
    except (OSError, HTTPException) as fault:
        return 0, {"error": repr(fault)}
    finally:
        connection.close()
    try:
        return reply.status, json.loads(text)
    except ValueError:
        return reply.status, text
