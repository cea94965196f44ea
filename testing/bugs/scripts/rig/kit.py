"""A deployment that `configure` makes. Each host is a loopback address, with a folder of its own."""

import signal
import ssl
import subprocess
from collections.abc import Container
from pathlib import Path
from urllib.parse import urlsplit

from .api import Json
from .cluster import Cluster
from .verdict import need
from .workspace import TOLLGATE


class Kit(Cluster):
    def __init__(self) -> None:
        super().__init__()
        self.kit = self.folder / "kit"
        self.running: dict[str, subprocess.Popen[str]] = {}

    def configure(self, topology: Json, hosts: Json, *options: object) -> subprocess.CompletedProcess[str]:
        files = (
            "--topology",
            self.save("topology.json", topology),
            "--hosts",
            self.save("hosts.json", {"sites": hosts}),
        )
        first = () if self.kit.exists() else ("--port", self.ports(100), "--data-dir", self.folder / "data")
        return self.tollgate("configure", *files, "--out", self.kit, *first, *options, check=False)

    def take_steps(self, configured: subprocess.CompletedProcess[str], lost_hosts: Container[str] = ()) -> None:
        """As the loop in docs/deployment.md does."""
        need(configured.returncode == 0, f"`configure` to work: {configured.stderr}")
        self.read_nodes(self.kit)
        self.headers = {"Authorization": "Bearer " + (self.kit / "operator.token").read_text().strip()}
        self.tls = ssl.create_default_context(cafile=self.kit / "authority.pem")
        for step, host, what in map(str.split, configured.stdout.splitlines()):
            if host in lost_hosts:
                continue
            if step == "stop":
                self.kill(what, number=signal.SIGTERM)
            elif step == "copy":
                self.copy(Path(what), host)
            elif step == "found" and Path(what).exists():
                Path(what).rename(self.folder / "etc" / host / Path(what).name)
            elif step == "start" and what not in self.running:
                self.start(what)

    def copy(self, source: Path, host: str) -> None:
        etc = self.folder / "etc" / host
        etc.mkdir(parents=True, exist_ok=True)
        for file in etc.iterdir():
            if not (source / file.name).exists() and file.suffix != ".found":
                file.unlink()
        for file in source.iterdir():
            text = file.read_text().replace(f"{self.folder}/data/", f"{self.folder}/data/{host}/")
            if file.suffix != ".found" and (not (etc / file.name).exists() or (etc / file.name).read_text() != text):
                self.save("draft", text).rename(etc / file.name)

    def start(self, node: str) -> None:
        config = self.folder / f"etc/{urlsplit(self.url(node)).hostname}/{node}.json"
        self.running[node] = self.spawn(node, TOLLGATE, "node", "--no-rehearsal", "--config", config)

    def kill(self, *nodes: str, number: int = signal.SIGKILL) -> None:
        processes = [self.running.pop(node) for node in nodes if node in self.running]
        for process in processes:
            process.send_signal(number)
        for process in processes:
            process.wait()

    def access(self, node: str) -> tuple[object, ...]:
        """The options by which an administrator's command reaches that node."""
        return "--url", self.url(node), "--ca", self.kit / "authority.pem", "--token-file", self.kit / "admin.token"
