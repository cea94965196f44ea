"""MA39. A cell whose disks are whole must serve after a power cut, though its archive is not yet back.

The reboot is stood in for by another boot ID in each grace.json, which is all that a replica can see of one. With CONTROL=1 the ID stays.
"""

from kit import *


def case(c):
    c.up(mesh(dict.fromkeys("abc", "eu")), "--replicas", 3, "--wan", "off", "--archive", f"file://{c.archive}")
    c.admit("held", pinned(1, "a", lease_s=600))
    c.archived("all")
    replicas = c.named(role="replica")
    c.kill(*replicas)
    c.archive.rename(c.folder / "away")
    for node in replicas if not CONTROL else ():
        file = Path(c.nodes[node]["data_dir"]) / "grace.json"
        file.write_text(json.dumps(json.loads(file.read_text()) | {"boot": "00000000-0000-0000-0000-000000000000"}))
    for node in replicas:
        c.spawn(node, "node", "--no-rehearsal", "--config", c.dir / f"config/{node}.json")
    c.leader(seconds=120)
    status, answer = c.sure("POST", "/v1/queries/held/renew", seconds=45)
    new = c.call("PUT", "/v1/queries/new?timeout_s=3", pinned(1, "a"))[0]
    (c.folder / "away").rename(c.archive)
    say("With the store back, a renewal gets", c.sure("POST", "/v1/queries/held/renew", seconds=45)[0])
    return (
        status == new == 200,
        f"with a leader and whole disks, and a grace of a day, a renewal gets {status} and a new query {new}: {answer.get('detail', '')}",
    )


main(case)
