"""NEW5242. A query with no cap must finish over its other route when a hub's relay is lost for good.

Its input is split over a>c and a>b>c. It opens four ranges of its file, b's relay is killed, and it resumes them for
10 s.
With the arguments `before on`, the kill comes first, behind the emulated WAN's proxies. CONTROL=1 kills nothing.
"""

import os
import time
import urllib.error
import urllib.request
from http.client import HTTPException, HTTPResponse

from rig.api import estate
from rig.cluster import NO_WAN, Local
from rig.verdict import CONTROL, Verdict, main, need

SIZE, PART = 40_000_000, 10_000_000


def case(when: str = "during", wan: str = "off") -> Verdict:
    with Local() as c:
        data = os.urandom(SIZE)
        (c.folder / "data").mkdir()
        (c.folder / "data/file").write_bytes(data)
        folders = {"folders": [{"name": "d", "site": "a", "path": str(c.folder / "data"), "immutable": True}]}
        links = [(a, b, 0.2, 0.02) for a, b in ("ac", "ab", "bc")]
        options = ("--scale", 1, "--expose", c.save("expose.json", folders)) + (NO_WAN if wan == "off" else ())
        c.up(estate(dict.fromkeys("abc", 100), links), *options)
        inputs = [{"sites": ["a"], "gb": SIZE / 1e9, "cores": 1, "splittable": True}]
        query = {"duration_s": 0.9, "lease_s": 120, "max_wait_s": 20, "compute_sites": ["c"], "inputs": inputs}
        record = c.submit("q", query | {"value": 1e6})
        need(len(record["placement"]["parts"]) == 2, f"two routes: {record}")
        parts = {start: bytearray() for start in range(0, SIZE, PART)}
        refusals = []

        def resume(start: int) -> HTTPResponse:
            wanted = {"Range": f"bytes={start + len(parts[start])}-{start + PART - 1}"}
            url = f"{c.url('c-relay-1')}/v1/queries/q/inputs/0/files/d/file"
            return urllib.request.urlopen(urllib.request.Request(url, headers=wanted), timeout=30)

        replies = {start: resume(start) for start in parts if when == "during"}
        if not CONTROL:
            c.kill("b-relay-1")
        end = time.monotonic() + 10
        while (left := [start for start in parts if len(parts[start]) < PART]) and time.monotonic() < end:
            for start in left:
                try:
                    with replies.pop(start, None) or resume(start) as reply:
                        while chunk := reply.read1(1 << 16):
                            parts[start] += chunk
                except urllib.error.HTTPError as refusal:
                    refusals.append(f"{refusal.code} {refusal.read().decode()}")
                    time.sleep(1)
                except (OSError, HTTPException):
                    pass
        got = b"".join(parts.values())
        return got == data, f"{len(got):,} of {SIZE:,} bytes arrived, with {len(refusals)} refusals. {refusals[-1:]}"


main(case)
