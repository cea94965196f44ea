"""A real API server, controller manager and scheduler on loopback, and calls to them."""

import json
import secrets
import ssl
import subprocess
import threading
from collections.abc import Iterator
from http.client import HTTPException, HTTPSConnection
from pathlib import Path
from typing import Any

from rig.api import Json, Reply
from rig.verdict import need, until
from rig.workspace import Workspace

CONTROLLERS = "job,garbagecollector,serviceaccount,ttl-after-finished,validatingadmissionpolicy-status-controller"
ALONE = ("--leader-elect=false", "--secure-port=0")
# By default they make 20 and 50 calls a second, which would be all that a crowd measured. Some cases keep the default.
QPS = 500
RATE = (f"--kube-api-qps={QPS}", "--kube-api-burst=1000")


class ControlPlane:
    def __init__(self, work: Workspace, programs: Path) -> None:
        self.work = work
        self.programs = programs
        self.port = work.ports(3)
        self.token = secrets.token_hex(16)
        self.authority = work.folder / "certificates/apiserver.crt"
        self.kubeconfig = self.save_kubeconfig()
        self.connections = threading.local()

    def save_kubeconfig(self) -> Path:
        cluster = {"server": f"https://127.0.0.1:{self.port}", "certificate-authority": str(self.authority)}
        config = {
            "apiVersion": "v1",
            "kind": "Config",
            "current-context": "trial",
            "contexts": [{"name": "trial", "context": {"cluster": "trial", "user": "admin"}}],
            "clusters": [{"name": "trial", "cluster": cluster}],
            "users": [{"name": "admin", "user": {"token": self.token}}],
        }
        return self.work.save("admin.kubeconfig", config)

    def start(self) -> None:
        clients, peers = (f"http://127.0.0.1:{self.port + n}" for n in (1, 2))
        self.spawn(
            "etcd",
            f"--data-dir={self.work.folder}/etcd",
            f"--listen-client-urls={clients}",
            f"--advertise-client-urls={clients}",
            f"--listen-peer-urls={peers}",
            f"--initial-advertise-peer-urls={peers}",
            f"--initial-cluster=default={peers}",
        )
        subprocess.run(
            ["openssl", "genrsa", "-out", self.work.folder / "accounts.key"], check=True, capture_output=True
        )
        self.start_api_server()
        self.start_manager()
        self.spawn("kube-scheduler", f"--kubeconfig={self.kubeconfig}", *ALONE, *RATE)

    def start_manager(self, rate: tuple[str, ...] = RATE) -> None:
        options = (f"--kubeconfig={self.kubeconfig}", f"--controllers={CONTROLLERS}", *ALONE, *rate)
        self.manager = self.spawn("kube-controller-manager", *options)

    def start_api_server(self) -> None:
        key = self.work.folder / "accounts.key"
        self.api_server = self.spawn(
            "kube-apiserver",
            f"--etcd-servers=http://127.0.0.1:{self.port + 1}",
            "--bind-address=127.0.0.1",
            "--advertise-address=127.0.0.1",
            "--endpoint-reconciler-type=none",
            f"--secure-port={self.port}",
            f"--cert-dir={self.authority.parent}",
            f"--token-auth-file={self.work.save('tokens.csv', f'{self.token},admin,1,system:masters')}",
            "--authorization-mode=RBAC",
            "--service-account-issuer=trial",
            f"--service-account-key-file={key}",
            f"--service-account-signing-key-file={key}",
            "--service-cluster-ip-range=10.0.0.0/24",
            # No kubelet reports on the nodes, so they would stay tainted as not ready.
            "--disable-admission-plugins=TaintNodesByCondition",
        )
        need(until(lambda: self.call("GET", "/readyz")[0] == 200, 180), "the API server")

    def spawn(self, program: str, *options: str) -> subprocess.Popen[str]:
        return self.work.spawn(program, self.programs / program, *options, env={})

    def kubectl(self, *words: object) -> subprocess.CompletedProcess[str]:
        own = (f"--kubeconfig={self.kubeconfig}", f"--cache-dir={self.work.folder}/kubectl")
        command = [self.programs / "kubectl", *own, *map(str, words)]
        return subprocess.run(command, env={}, capture_output=True, text=True, timeout=120)

    def connect(self, timeout_s: float) -> HTTPSConnection:
        tls = ssl.create_default_context(cafile=self.authority)
        return HTTPSConnection("127.0.0.1", self.port, timeout=timeout_s, context=tls)

    def call(self, method: str, path: str, body: Any = None, token: str | None = None) -> Reply:
        """The status is 0 if no answer came. Each thread keeps a connection."""
        kind = "application/merge-patch+json" if method == "PATCH" else "application/json"
        headers = {"Authorization": f"Bearer {token or self.token}", "Content-Type": kind}
        try:
            connection = getattr(self.connections, "open", None) or self.connect(60)
            self.connections.open = None
            connection.request(method, path, None if body is None else json.dumps(body), headers)
            reply = connection.getresponse()
            text = reply.read().decode()
            self.connections.open = connection
        except (OSError, HTTPException) as fault:
            return 0, repr(fault)
        return reply.status, json.loads(text) if text.startswith("{") else text

    def answer(self, method: str, path: str, body: Any = None) -> Reply:
        """Repeats the call while the server is away."""

        def attempt() -> Reply | None:
            reply = self.call(method, path, body)
            return reply if 0 < reply[0] < 500 and reply[0] != 429 else None

        return need(until(attempt, 180), f"an answer to {method} {path}")

    def sure(self, method: str, path: str, body: Any = None) -> Json:
        status, answer = self.answer(method, path, body)
        need(status < 300, f"{method} {path} to work: {status} {answer}")
        return answer

    def follow(self, path: str) -> Iterator[Json]:
        """Every object that is there, and then each change. The path ends in a query."""
        while True:
            try:
                connection = self.connect(3600)
                connection.request("GET", f"{path}&watch=true", None, {"Authorization": f"Bearer {self.token}"})
                for line in connection.getresponse():
                    if (change := json.loads(line)).get("type") in ("ADDED", "MODIFIED", "DELETED"):
                        yield change
            except (OSError, HTTPException, ValueError):
                pass
            threading.Event().wait(0.2)
