#!/usr/bin/env python3
"""Times one tenant's small queries while another floods the same cell with wide queries and quotes.

Run it from the repository's root, with the flood's rate if not 200 a second.
It starts one cell of 12 sites with no WAN, and takes it down again.
"""

import asyncio
import json
import random
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

FLOOD_PER_S = int(sys.argv[1]) if len(sys.argv) > 1 else 200
LIGHT_PER_S = 20
WARM_UP_S, TIMED_S = 10, 15

Json = dict[str, Any]
Reply = tuple[int, float]


async def call(url: str, method: str, path: str, query: Json) -> Reply:
    """The status, and the milliseconds that it took."""
    body, started, address = json.dumps(query).encode(), time.monotonic(), urlsplit(url)
    reader, writer = await asyncio.open_connection(address.hostname, address.port)
    writer.write(
        f"{method} {path} HTTP/1.1\r\nHost: {address.netloc}\r\nContent-Length: {len(body)}\r\n\r\n".encode() + body
    )
    status = int((await reader.readline()).split()[1])
    writer.close()
    return status, 1000 * (time.monotonic() - started)


def wide(key: str, sites: list[str]) -> Json:
    """64 inputs in 16 joins."""
    inputs = [
        {
            "sites": [random.choice(sites)],
            "gb": random.uniform(1, 20),
            "cores": random.uniform(1, 16),
            "group": f"j{n // 4}",
        }
        for n in range(64)
    ]
    return {"id": key, "tenant": "flood", "duration_s": 600, "lease_s": 1, "inputs": inputs}


def small(key: str, sites: list[str]) -> Json:
    return {
        "id": key,
        "tenant": "light",
        "duration_s": 1,
        "lease_s": 1,
        "inputs": [{"sites": [random.choice(sites)], "gb": 0.1, "cores": 1}],
    }


async def drive(url: str, sites: list[str]) -> None:
    flood: list[asyncio.Task[Reply]] = []
    light: list[asyncio.Task[Reply]] = []
    started = time.monotonic()
    for step in range(FLOOD_PER_S * (WARM_UP_S + TIMED_S)):
        await asyncio.sleep(max(0, started + step / FLOOD_PER_S - time.monotonic()))
        method, path = ("POST", "/v1/quote") if step % 2 else ("PUT", f"/v1/queries/wide{step}")
        flood.append(asyncio.create_task(call(url, method, path, wide(f"wide{step}", sites))))
        if step % (FLOOD_PER_S // LIGHT_PER_S) == 0:
            light.append(
                asyncio.create_task(call(url, "PUT", f"/v1/queries/small{step}", small(f"small{step}", sites)))
            )
    for name, tasks, per_s in ("flood", flood, FLOOD_PER_S), ("light", light, LIGHT_PER_S):
        replies = (await asyncio.gather(*tasks))[per_s * WARM_UP_S :]
        waits = sorted(ms for _, ms in replies)
        shed = 100 * sum(status == 429 for status, _ in replies) / len(replies)
        p50, p95 = waits[len(waits) // 2], waits[len(waits) * 95 // 100]
        print(f"{name}: {shed:.0f}% got 429, p50 {p50:.0f} ms, p95 {p95:.0f} ms")


def tollgate(*arguments: object) -> None:
    subprocess.run(["bin/tollgate", *map(str, arguments)], check=True, stdout=subprocess.DEVNULL)


def main() -> None:
    with tempfile.TemporaryDirectory() as scratch:
        topology, cluster = Path(scratch, "day", "topology.json"), Path(scratch, "cluster")
        tollgate("workload", "day", "--minutes", 1, "--out", topology.parent)
        tollgate("up", "--topology", topology, "--dir", cluster, "--cells", 1, "--wan", "off", "--workers", 0)
        try:
            nodes = json.loads((cluster / "cluster.json").read_text())["nodes"]
            url = next(node["url"] for node in nodes if node["role"] == "agent")
            asyncio.run(drive(url, [site["name"] for site in json.loads(topology.read_text())["sites"]]))
        finally:
            tollgate("down", "--dir", cluster)


if __name__ == "__main__":
    main()
