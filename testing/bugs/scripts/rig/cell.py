"""One cell with a replica at each site, for faults of its disks and its Raft connections."""

import contextlib
import json
import socket
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .api import mesh, pinned
from .cluster import NO_WAN, Local
from .verdict import need


class Wire:
    """A TCP proxy that can be cut."""

    def __init__(self, port: int, target: int) -> None:
        self.target, self.is_cut = target, False
        self.sockets: list[socket.socket] = []
        self.server = socket.create_server(("127.0.0.1", port))
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self) -> None:
        while True:
            near, far = self.server.accept()[0], socket.socket()
            if self.is_cut or far.connect_ex(("127.0.0.1", self.target)):
                near.close()
                far.close()
                continue
            for source, sink in (near, far), (far, near):
                source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                self.sockets.append(source)
                threading.Thread(target=self.carry, args=(source, sink), daemon=True).start()

    def carry(self, source: socket.socket, sink: socket.socket) -> None:
        with source, contextlib.suppress(OSError):
            while data := source.recv(16384):
                sink.sendall(data)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)

    def cut(self) -> None:
        self.is_cut = True
        for one in self.sockets:
            with contextlib.suppress(OSError):
                one.shutdown(socket.SHUT_RDWR)


class Cell(Local):
    def found(self, replicas: int = 3) -> list[str]:
        """Starts sites s1, s2 and so on, of 320 cores, and gives the replicas. The first is the preferred leader."""
        self.up(mesh({f"s{n + 1}": "r" for n in range(replicas)}, 320), "--replicas", replicas, *NO_WAN)
        need(self.ready(), "the cell to be ready")
        return self.named(role="replica")

    def segments(self, replica: str) -> list[Path]:
        files = self.data(replica).glob("raft/*/current/log_*")
        return sorted(files, key=lambda file: int(file.name.rpartition("_")[2].partition("-")[0]))

    def checkpoints(self, replica: str) -> list[Path]:
        return sorted(self.data(replica).glob("raft/*/sm/*_*"), key=lambda folder: int(folder.name.split("_")[1]))

    def fill(self, megabytes: int) -> None:
        """Grows the log and the history by rejected queries with 60 KB of labels each."""
        body = pinned(1e4, "s1", labels={f"l{n}": "x" * 1000 for n in range(60)})
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(lambda _: self.submit(f"big{next(self.numbers)}", body), range(int(megabytes * 17.3))))

    def load(self) -> None:
        """Admits and completes queries at s2 in the background, until the end."""
        closing = threading.Event()
        self.callback(closing.set)

        def client() -> None:
            while not closing.wait(0.05):
                path = f"/v1/queries/q{next(self.numbers)}"
                if self.call("PUT", f"{path}?timeout_s=1", pinned(1, "s2", lease_s=5))[0] == 200:
                    self.call("POST", f"{path}/complete?timeout_s=1")

        threading.Thread(target=client, daemon=True).start()

    def wire(self, dialler: str, dialled: str) -> Wire:
        """Puts a proxy on one replica's way to another, by changing the file that the running replica watches."""
        config, port = json.loads(self.config(dialler).read_text()), self.ports()
        peer = next(peer for peer in config["peers"] if peer["name"] == dialled)
        wire = Wire(port, int(peer["raft"].rpartition(":")[2]))
        peer["raft"] = f"127.0.0.1:{port}"
        self.save("draft", config).rename(self.config(dialler))
        return wire
