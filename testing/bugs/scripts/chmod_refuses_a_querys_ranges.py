"""NEW5241. A file whose bytes have not changed must stay readable in ranges after a chmod or a new hard link.

CONTROL=1 leaves the files alone.
"""

import os
import urllib.error
import urllib.request

from rig.api import estate
from rig.cluster import Local
from rig.verdict import CONTROL, Verdict, main, need


def start(c: Local) -> None:
    (c.folder / "data").mkdir()
    folders = {"folders": [{"name": "d", "site": "a", "path": str(c.folder / "data"), "immutable": True}]}
    topology = estate(dict.fromkeys("abc", 100), [("a", "c", 1, 0.02)])
    c.up(topology, "--scale", 1, "--expose", c.save("expose.json", folders))


def admit(c: Local, key: str) -> None:
    inputs = [{"sites": ["a"], "gb": 0.01, "cores": 1}]
    c.admit(key, {"duration_s": 60, "lease_s": 120, "max_wait_s": 20, "compute_sites": ["c"], "inputs": inputs})


def read(c: Local, key: str, path: str, part: str, **headers: str) -> tuple[int, str, str]:
    """The status, the body and the ETag."""
    url = f"{c.url('c-relay-1')}/v1/queries/{key}/inputs/0/files/d/{path}"
    try:
        reply = urllib.request.urlopen(urllib.request.Request(url, headers={"Range": f"bytes={part}", **headers}))
    except urllib.error.HTTPError as refusal:
        reply = refusal
    with reply:
        return reply.status, reply.read().decode(), reply.headers["ETag"]


def case() -> Verdict:
    with Local() as c:
        start(c)
        admit(c, "q")
        files = [c.save(f"data/{name}", "A" * 10) for name in ("sealed", "linked")]
        need(all(read(c, "q", file.name, "0-4")[0] == 206 for file in files), "the first ranges")
        if not CONTROL:
            files[0].chmod(0o444)
            os.link(files[1], c.folder / "backup")
        rest = [[read(c, "q", file.name, "5-9")[0] for _ in range(2)] for file in files]
        return rest == [
            [206, 206]
        ] * 2, f"two tries of the next range gave {rest[0]} after chmod, and {rest[1]} after ln."


main(case)
