"""What the scripts share. It builds on testing/bugs/scripts/rig, and takes its ports from $BASE_PORT."""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.getcwd(), "testing/bugs/scripts"))

from rig import workspace
from rig.api import estate, http, mesh, outcome, pinned, query
from rig.cluster import Local
from rig.kit import Kit
from rig.verdict import CONTROL, Verdict, main, need, until
from rig.workspace import TOLLGATE

next_port = int(os.environ["BASE_PORT"])


def ports(_, count=1):
    global next_port
    next_port += count
    return next_port - count


workspace.Workspace.ports = ports


class Secured(Kit):
    """A kit's deployment, with more tokens than the two that `configure` makes."""

    def __init__(self):
        super().__init__()
        self.tokens = {}

    def add_token(self, name, *options):
        self.tokens[name] = self.tollgate(
            "token", "--file", self.kit / "tokens.json", "--name", name, *options
        ).stdout.strip()
        self.save(f"{name}.token", self.tokens[name])

    def using(self, token, method, path, body=None, at=None, timeout_s=30):
        secret = self.tokens.get(token) or (token and (self.kit / f"{token}.token").read_text().strip())
        headers = {"Authorization": f"Bearer {secret}"} if secret else {}
        return http(method, self.url(at) + path, body, headers, timeout_s, self.tls)
