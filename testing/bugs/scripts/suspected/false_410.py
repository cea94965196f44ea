"""MA41. An archived ID must never get 410, "use a new ID", during a restore. Clients keep asking for it.

With CONTROL=1 nobody asks while the command runs.
"""

from kit import *


def case(c):
    c.up(
        mesh({"b": "us", "c": "us", "x": "eu"}),
        "--replicas",
        3,
        "--wan",
        "off",
        "--archive",
        f"file://{c.archive}",
        "--archive-grace",
        10,
    )
    query, at = pinned(1, "x"), "b-agent-1"
    c.admit("done@x", query, at)
    c.post("done@x", "complete", at=at)
    c.archived("eu")
    c.kill(*c.named(role="replica", cell="eu"))
    time.sleep(4)
    answers, done = [], threading.Event()

    def ask():
        status, answer = c.call("PUT", "/v1/queries/done@x?timeout_s=0.1", query, at)
        answers.append((time.monotonic(), status, answer))

    def client():
        while not done.wait(0.05):
            ask()

    for _ in range(0 if CONTROL else 8):
        threading.Thread(target=client, daemon=True).start()
    c.run("cell", "restore", "eu", "--dir", c.dir, "--accept-data-loss")
    done.set()
    status, record = c.sure("PUT", "/v1/queries/done@x", query, at)
    need(status == 200 and record["lease"]["state"] == "completed", f"the old record: {status} {record}")
    gone = [a for a in answers if a[1] == 410]
    if not gone:
        return True, f"the ID got only {sorted({a[1] for a in answers})} in {len(answers)} answers, and then its record"
    return (
        False,
        f"a completed, archived ID got 410 {len(gone)} times over {gone[-1][0] - gone[0][0]:.1f} s, and then its record again. The 410 says: {gone[0][2].get('detail')}",
    )


main(case)
