#!/usr/bin/env python3
"""Times the two loads under which loans between cells are largest. Run it from the repository's root.

    limits.py tenants [unlimited]   1,000 tenants with every limit are at their quotas, and send 3,000 queries at once
    limits.py leases                one cell takes 200,000 day-long leases on another's site

It starts three cells of three sites with no WAN, and takes them down again.
"""

import json
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any
from urllib.error import HTTPError
from urllib.request import Request, urlopen

Json = dict[str, Any]

REGIONS = ["na", "eu", "ap"]
SITES = [f"{region}{number}" for region in REGIONS for number in (1, 2, 3)]
TENANTS, LEASES, BATCH = 1000, 200_000, 100


def estate(limited: bool) -> Json:
    limits = {"max_cores": 2, "max_gbps": 1, "max_daily_usd": 10, "max_monthly_usd": 100}
    tenants = [{"name": f"t{n}", **limits, "guaranteed_cores": {SITES[n % 9]: 1}} for n in range(TENANTS)]
    return {
        "sites": [{"name": site, "region": site[:2], "servers": 300, "cores_per_server": 32} for site in SITES],
        "links": [
            {"a": a, "b": b, "gbps": 40, "usd_per_gb": 0.02, "rtt_ms": 2}
            for a, b in zip(SITES, SITES[1:] + SITES[:1], strict=False)
        ],
        "tenants": tenants if limited else [],
    }


def query(key: str, tenant: str, site: str, cores: float) -> Json:
    only = {"sites": [site], "allowed_sites": [site], "gb": 0, "cores": cores}
    return {"id": key, "tenant": tenant, "value": 1000, "duration_s": 60, "lease_s": 86_400, "inputs": [only]}


def submit(url: str, queries: list[Json]) -> tuple[list[str], float]:
    """Each one's decision, reason or status, and the seconds that all took."""
    body = json.dumps({"ops": [{"op": "submit", "query": one} for one in queries]}).encode()
    started = time.monotonic()
    try:
        with urlopen(Request(url + "/v1/batch", body, {"Content-Type": "application/json"})) as reply:
            results = json.load(reply)["results"]
    except HTTPError as fault:
        results = [{"status": fault.code, "body": {}}] * len(queries)
    outcomes = [one["body"].get("reason") or one["body"].get("decision") or str(one["status"]) for one in results]
    return outcomes, time.monotonic() - started


def burst(url: str, name: str, queries: list[Json]) -> None:
    """Sends them all at once, and times a polite tenant meanwhile."""
    polite: list[tuple[list[str], float]] = []
    with ThreadPoolExecutor(30) as pool:
        sent = [pool.submit(submit, url, queries[at : at + BATCH]) for at in range(0, len(queries), BATCH)]
        while not polite or not all(one.done() for one in sent):
            polite.append(
                submit(url, [query(f"polite.{name}.{len(polite)}@na1", "polite", "na1", 0.001) | {"lease_s": 1}])
            )
    outcomes = [outcome for one in sent for outcome in one.result()[0]]
    counts = {kind: outcomes.count(kind) for kind in set(outcomes)}
    print(
        f"{name}: slowest {max(one.result()[1] for one in sent):.2f} s, {counts};",
        f"the polite tenant's slowest {max(took for _, took in polite):.2f} s, { {got[0] for got, _ in polite} }",
    )


def many_tenants(url: str) -> None:
    def queries(name: str, count: int, cores: float) -> list[Json]:
        return [
            query(f"{name}{n}@{SITES[n // TENANTS + n % 7]}", f"t{n % TENANTS}", SITES[n % 9], cores)
            for n in range(count)
        ]

    burst(url, "fill", queries("fill", TENANTS, 2))
    for turn in range(5):
        time.sleep(3)
        burst(url, f"burst{turn}", queries(f"burst{turn}.", 3 * TENANTS, 1))


def many_leases(url: str) -> None:
    for held in range(0, LEASES + 1, LEASES // 4):
        waits = sorted(submit(url, [query(f"timed{held}.{n}@ap1", "t", "eu2", 0.001)])[1] for n in range(21))
        print(f"with {held} held, one more takes {1000 * waits[10]:.0f} ms")
        for first in range(held, min(LEASES, held + LEASES // 4), 1000):
            submit(url, [query(f"held{n}@ap1", "t", "eu2", 0.001) for n in range(first, first + 1000)])


def tollgate(*arguments: object) -> None:
    subprocess.run(["bin/tollgate", *map(str, arguments)], check=True, stdout=subprocess.DEVNULL)


def main() -> None:
    load = {"tenants": many_tenants, "leases": many_leases}[sys.argv[1]]
    with tempfile.TemporaryDirectory() as scratch:
        topology, cluster = Path(scratch, "topology.json"), Path(scratch, "cluster")
        topology.write_text(json.dumps(estate(sys.argv[1:] == ["tenants"])))
        tollgate("up", "--topology", topology, "--dir", cluster, "--replicas", 3, "--wan", "off", "--workers", 0)
        try:
            time.sleep(10)
            nodes = json.loads((cluster / "cluster.json").read_text())["nodes"]
            load(next(node["url"] for node in nodes if node["role"] == "agent"))
        finally:
            tollgate("down", "--dir", cluster)


if __name__ == "__main__":
    main()
