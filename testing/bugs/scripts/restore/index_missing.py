"""RS6. One .ids object has gone from the archive. `cell restore` must name it, or the old IDs must be answered."""

import base64

from kit import *


def case(c):
    c.up(
        mesh(dict.fromkeys("abc", "eu")),
        "--replicas",
        3,
        "--wan",
        "off",
        "--archive",
        f"file://{c.archive}",
        "--archive-grace",
        30,
    )
    replicas = c.named(role="replica")
    cell = c.nodes[replicas[0]]["cell"]
    c.admit("first@a", pinned(1, "a"))
    numbers = itertools.count()
    end = time.monotonic() + 200
    while not list(c.archive.glob("*/*/*/*/segments/*")):  # Large labels fill a segment quickly.
        need(time.monotonic() < end, "a segment to be archived")

        def labels():
            return {f"l{n}": base64.b64encode(os.urandom(760)).decode() for n in range(60)}

        c.call(
            "POST",
            "/v1/batch",
            {
                "ops": [
                    {"op": "submit", "query": pinned(1e5, "a", id=f"fill{next(numbers)}@a", labels=labels())}
                    for _ in range(20)
                ]
            },
        )
    c.admit("last@a", pinned(1, "a"))
    time.sleep(8)
    if not CONTROL:
        index = next(c.archive.glob("*/*/*/*/ids/*"))
        index.unlink()
        say("Deleted", "/".join(index.parts[-2:]))
    c.kill(*replicas)
    done = c.run("cell", "restore", cell, "--dir", c.dir, "--accept-data-loss", check=False)
    say("The command exits with", done.returncode, "and says:", done.text)
    if not CONTROL and done.returncode and not c.sure("GET", "/v1/topology", seconds=5)[1].get("fenced_cells"):
        return True, "the command refused, and changed nothing"
    need(done.returncode == 0, "the restore to work")
    got = {key: c.sure("GET", f"/v1/queries/{key}", seconds=30) for key in ("first@a", "last@a")}
    problems = c.sure("GET", "/v1/capacity")[1].get("problems")
    if all(status == 200 for status, _ in got.values()):
        return True, "the old IDs are answered"
    return (
        False,
        f"the restore succeeded, and every event is in the archive, but first@a gets {got['first@a'][0]} and last@a {got['last@a'][0]}, with the problems {problems}: {got['last@a'][1].get('detail')}",
    )


main(case)
