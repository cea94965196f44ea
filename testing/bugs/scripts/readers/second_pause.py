"""RE4. A Java holder with a sound second node must keep its lease when its first node freezes, also the second time.

Two commands run under `run`, with leases of 6 and 7 s, and the URLs of two agents at sites that they do not use.
The first agent is frozen for 8 s, twice. CONTROL=1 leaves out the first freeze.
"""

from kit import *


def case(c):
    links = [(a, b, 10, 0.01, 2) for a, b in ("ab", "ac", "ad", "ae", "bc", "bd", "be", "cd", "ce", "de")]
    c.up(estate("abcde", links), "--wan", "off", "--cells", 1, "--replicas", 3)
    first, second = "d-agent-1", "e-agent-1"
    base = {
        "duration_s": 600,
        "max_wait_s": 20,
        "inputs": [{"sites": ["a"], "allowed_sites": ["a"], "gb": 0, "cores": 1}],
    }
    runs = {}
    for name, more in {"six": {"lease_s": 6}, "seven": {"lease_s": 7}}.items():
        file = c.save(f"{name}.json", {**base, "id": f"{name}@a", **more})
        runs[name] = c.spawn(
            name,
            TOLLGATE,
            "run",
            "--url",
            f"{c.url(first)},{c.url(second)}",
            file,
            "--",
            "sh",
            "-c",
            "echo started; sleep 600",
        )
        need(until(lambda: "started" in c.log(name), 60), f"{name} to start: {c.log(name)}")

    def freeze():
        time.sleep(10)
        need(
            all(run.poll() is None for run in runs.values()),
            f"both commands to run on: {[c.log(name) for name in runs]}",
        )
        c.send(signal.SIGSTOP, first)
        time.sleep(8)
        c.send(signal.SIGCONT, first)

    if not CONTROL:
        freeze()
        print("The first freeze is over.")
    freeze()
    time.sleep(3)
    stopped = {name: c.log(name).strip().splitlines()[-1] for name, run in runs.items() if run.poll() is not None}
    return (
        not stopped,
        f"{len(stopped)} of 2 commands were stopped by the {'only' if CONTROL else 'second'} freeze of one of their two nodes {stopped}",
    )


main(case)
