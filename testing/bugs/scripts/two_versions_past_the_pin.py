"""NEW5240. A query must get all ranges from one version of a file, however it spells the path or named the first.

CONTROL=1 uses one spelling, and no If-Match.
"""

import os
import urllib.error
import urllib.request

from rig.api import estate
from rig.cluster import Local
from rig.verdict import CONTROL, Verdict, main, need


def start(c: Local) -> None:
    (c.folder / "data").mkdir()
    folders = {"folders": [{"name": "d", "site": "a", "path": str(c.folder / "data"), "immutable": False}]}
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


def put(c: Local, name: str, letter: str) -> None:
    os.replace(c.save("data/draft", letter * 10), c.folder / "data" / name)


def case() -> Verdict:
    with Local() as c:
        start(c)
        admit(c, "q")
        admit(c, "earlier")
        put(c, "day=1", "A")
        put(c, "named", "A")
        named = {} if CONTROL else {"If-Match": read(c, "earlier", "named", "0-0")[2]}
        first = [read(c, "q", "day=1", "0-4"), read(c, "q", "named", "0-4", **named)]
        need(all(one[:2] == (206, "AAAAA") for one in first), f"the first ranges: {first}")
        put(c, "day=1", "B")
        put(c, "named", "B")
        spelled = read(c, "q", "day=1" if CONTROL else "day%3D1", "5-9")
        blind = read(c, "q", "named", "5-9")
        return spelled[0] == blind[0] == 412, (
            f"after AAAAA, the rest gave {spelled[0]} {spelled[1][:5]} under the other spelling,"
            f" and {blind[0]} {blind[1][:5]} where the first range had If-Match."
        )


main(case)
