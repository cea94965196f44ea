"""KN22. Idle sockets at an agent's mesh port, which have shown no certificate, use up its file descriptors.

CONTROL=1 opens them at its port for clients.
"""

import json
import resource
import socket
import time
from pathlib import Path

from rig.api import mesh
from rig.kit import Kit
from rig.verdict import CONTROL, Verdict, main, need
from rig.workspace import TOLLGATE

AGENT, HOST = "a-agent-1", "127.0.0.11"
DESCRIPTORS = 1024


def case() -> Verdict:
    resource.setrlimit(resource.RLIMIT_NOFILE, (4 * DESCRIPTORS, 4 * DESCRIPTORS))
    with Kit() as kit:
        kit.take_steps(kit.configure(mesh({"a": "r"}), {"a": [HOST]}, "--replicas", 3))
        kit.kill(AGENT)
        config = kit.folder / f"etc/{HOST}/{AGENT}.json"
        agent = kit.spawn(
            AGENT, "prlimit", f"--nofile={DESCRIPTORS}", TOLLGATE, "node", "--no-rehearsal", "--config", config
        )
        need(kit.ready(), "the cluster to be ready")
        port = int(json.loads(config.read_text())["listen"]["http" if CONTROL else "mesh"].rpartition(":")[2])
        for _ in range(DESCRIPTORS):
            kit.enter_context(socket.create_connection((HOST, port), 10))
        time.sleep(3)
        used = len(list(Path(f"/proc/{agent.pid}/fd").iterdir()))
        status = kit.call("GET", "/live", at=AGENT, timeout_s=4)[0]
        return (
            used < DESCRIPTORS and status == 200,
            f"it has {used} of {DESCRIPTORS} files open, and /live gives {status}",
        )


main(case)
