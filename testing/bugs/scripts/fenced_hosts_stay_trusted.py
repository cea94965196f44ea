"""SU4. After the runbook's `fence` and `cell move`, `configure` refuses to drop the lost hosts, so they stay trusted.

CONTROL=1 has the fenced cell's replicas stand at the other site. The host is then dropped, and its agent is shut out.
"""

import time

from rig.api import mesh, pinned
from rig.kit import Kit
from rig.verdict import CONTROL, Verdict, main, need, until

AGENT = "eu1-agent-1"


def case() -> Verdict:
    topology, hosts = mesh({"na1": "na", "eu1": "eu"}), {"na1": ["127.0.0.11"], "eu1": ["127.0.0.12"]}
    seats = "--replica-sites=na=na1,na1,na1", "--replica-sites=eu=" + ("na1,na1,na1" if CONTROL else "eu1,eu1,eu1")
    with Kit() as kit:
        kit.take_steps(kit.configure(topology, hosts, "--replicas", 3, *seats))
        need(kit.ready(seconds=200), "the cluster to be ready")
        kit.kill(*kit.named(role="replica", cell="eu"), AGENT)
        time.sleep(8)
        access, lost_agent, lost_hosts = kit.access("na1-agent-1"), kit.nodes[AGENT], hosts.pop("eu1")
        topology["sites"][1]["state"] = "retired"
        kit.tollgate("fence", "eu", "--stopped-for-good", *access)
        kit.tollgate("cell", "move", "--from", "eu", "--to", "na", "--leases-end-in", 1, *access)
        kit.tollgate("topology", "apply", kit.save("retired.json", topology), *access)
        done = kit.configure(topology, hosts)
        if done.returncode:
            done = kit.configure(topology, hosts, "--replica-sites", "eu=na1,na1,na1")
        if done.returncode == 0:
            kit.take_steps(done, lost_hosts)
        time.sleep(3)
        kit.nodes[AGENT] = lost_agent
        kit.start(AGENT)  # The lost machine boots, with its old files.
        need(until(lambda: kit.call("GET", "/live", at=AGENT)[0] == 200, 60), "the lost machine's agent to start")
        admitted = kit.admit_any("na1", pinned(1, "na1"), AGENT, 15)
        seen = f"the lost machine had {admitted} admitted, and `configure` exited with {done.returncode}: {done.stderr}"
        return done.returncode == 0 and not admitted, seen


main(case)
