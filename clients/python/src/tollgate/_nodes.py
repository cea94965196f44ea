"""Sends a request to one node after another until it has an answer."""

import http.client
import ipaddress
import json
import os
import random
import socket
import ssl
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from typing import Any
from urllib.parse import urlsplit

from . import _clock
from ._addresses import Addresses
from ._credentials import Credentials
from .errors import Refused, Unavailable

# A node is told to answer within the first, if only to say "not yet". So one that misses the second is not running.
ANSWER_WITHIN_S = 1.0
SOCKET_TIMEOUT_S = 3.0
# A cell whose commits take longer than the first would renew no lease, however many tries there were.
PATIENT_TIMEOUT_S = 12.0
SHUN_S = 5.0
# Two nodes that each take this long to fail could pass a call to and fro, while a third is sound.
STALL_S = 0.5
FIRST_PAUSE_S = 0.025
LONGEST_PAUSE_S = 0.8


@dataclass(frozen=True)
class Reply:
    status: int
    body: dict[str, Any]
    sent_at: float
    retry_after_s: float = 0.0

    @property
    def detail(self) -> str:
        return str(self.body.get("detail", f"HTTP {self.status}"))

    @property
    def inconclusive(self) -> bool:
        return self.status in (0, 408, 429) or self.status >= 500

    def refusal(self) -> Refused:
        return Refused(self.status, self.detail)


class Node:
    def __init__(self, url: str, credentials: Credentials) -> None:
        self.url = urlsplit(url)
        if self.url.scheme not in ("http", "https") or not self.url.hostname or self.url.username:
            raise ValueError("A URL is not a node's address. Write it as https://HOST:PORT.")
        if credentials.has_token and self.url.scheme == "http" and not _is_loopback(self.url.hostname):
            raise ValueError(f"{url} would send the token unencrypted. Use https.")
        self.shunned_until = 0.0
        self.untrusted = False
        self._credentials = credentials
        self._addresses = Addresses(self.url.hostname, self.url.port or (443 if self.url.scheme == "https" else 80))
        # By process. A forked child that used its parent's sockets would read answers that are not its own.
        self._idle: dict[int, list[http.client.HTTPConnection]] = {}

    def ask(self, method: str, path: str, body: bytes | None, timeout_s: float, about: str | None) -> Reply:
        """Status 0 stands for no usable reply, such as one about another ID."""
        headers = {"Content-Type": "application/json", **self._credentials.headers()}
        sent_at = _clock.now()
        try:
            with self._connection(timeout_s) as connection:
                connection.request(method, self.url.path.rstrip("/") + path, body, headers)
                response = connection.getresponse()
                retry_after = response.getheader("Retry-After", "")
                self.untrusted = False
                return Reply(
                    response.status,
                    _parse(response, about),
                    sent_at,
                    int(retry_after) if retry_after.isdecimal() else 0,
                )
        except (OSError, http.client.HTTPException, ValueError) as fault:
            self.untrusted = isinstance(fault, ssl.SSLCertVerificationError)
            self.close()
            self.shunned_until = _clock.now() + SHUN_S
            return Reply(0, {"detail": str(fault)}, sent_at)

    def close(self) -> None:
        for idle in list(self._idle.values()):
            with suppress(IndexError):
                while True:
                    idle.pop().close()

    @contextmanager
    def _connection(self, timeout_s: float) -> Iterator[http.client.HTTPConnection]:
        """Connections are kept, because a TLS handshake costs a node as much as many decisions."""
        idle = self._idle.setdefault(os.getpid(), [])
        try:
            connection = idle.pop()
            connection.sock.settimeout(timeout_s)
        except IndexError:
            connection = self._new_connection(timeout_s)
        try:
            # Before each request, since a connection may be older than its certificate's revocation.
            if isinstance(connection.sock, ssl.SSLSocket):
                self._credentials.check_not_revoked(connection.sock)
            yield connection
        except BaseException:
            connection.close()
            raise
        if connection.sock:
            idle.append(connection)

    def _new_connection(self, timeout_s: float) -> http.client.HTTPConnection:
        connection = http.client.HTTPConnection(self.url.netloc)
        connection.sock = self._addresses.connect(timeout_s)
        connection.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if self.url.scheme == "https":
            connection.sock = self._credentials.tls().wrap_socket(connection.sock, server_hostname=self.url.hostname)
        return connection


class Nodes:
    def __init__(self, urls: Sequence[str], credentials: Credentials) -> None:
        if not urls:
            raise ValueError("Give the URL of at least one node.")
        self._nodes = [Node(url, credentials) for url in urls]
        self._last_patient_answer_s = 0.0
        self.settings = {"urls": list(urls), "credentials": credentials.settings()}

    def call(
        self,
        method: str,
        path: str,
        body: object,
        deadline: float,
        about: str | None = None,
        waiting_since: float | None = None,
        patient: bool = False,
    ) -> Reply:
        """Retries until a reply says something about the outcome. The deadline is by `_clock.now`.

        A `patient` call gives a node far more time after a slow answer, or after a 503 that took long.
        """
        payload = encode(body)
        barred_until = dict.fromkeys(self._nodes, 0.0)
        stalls = dict.fromkeys(self._nodes, 0)
        start, pause_s = _clock.now(), 0.0
        cell_seems_slow = patient and self._last_patient_answer_s > ANSWER_WITHIN_S
        node = self._choose(barred_until, stalls)
        while True:
            _clock.sleep(start - _clock.now())
            # One silent node must leave time to try another.
            timeout_s = min(SOCKET_TIMEOUT_S, max(0.25, (deadline - _clock.now()) / 2))
            within_s = timeout_s * ANSWER_WITHIN_S / SOCKET_TIMEOUT_S
            if cell_seems_slow:
                timeout_s = min(PATIENT_TIMEOUT_S, max(timeout_s, (deadline - _clock.now()) * 2 / 3))
                within_s = max(within_s, timeout_s - 1.25)  # A node gives up a second after its timeout.
            target = f"{path}{'&' if '?' in path else '?'}timeout_s={within_s:.3f}"
            if waiting_since is not None:
                target += f"&waited_s={_clock.now() - waiting_since:.3f}"
            reply = node.ask(method, target, payload, timeout_s, about)
            now = _clock.now()
            if not reply.inconclusive:
                if patient:
                    self._last_patient_answer_s = now - reply.sent_at
                return reply
            barred_until[node] = now + (reply.retry_after_s or 0.25)
            if reply.status != 429 and now - reply.sent_at > STALL_S:
                stalls[node] += 1
                cell_seems_slow = patient and reply.status == 503
            failed, node = node, self._choose(barred_until, stalls)
            # A 503 speaks for one node. A 429 mostly speaks for the cell, which other nodes would only load further.
            wait_s = random.uniform(pause_s / 2, pause_s) + (reply.retry_after_s if reply.status == 429 else 0)
            start, pause_s = max(now + wait_s, barred_until[node]), min(LONGEST_PAUSE_S, 2 * pause_s + FIRST_PAUSE_S)
            if start > deadline or all(one.untrusted for one in self._nodes):
                raise Unavailable(f"No node gave an answer. The last one tried was {failed.url.netloc}: {reply.detail}")

    def close(self) -> None:
        for node in self._nodes:
            node.close()

    def _choose(self, barred_until: dict[Node, float], stalls: dict[Node, int]) -> Node:
        now = _clock.now()
        return min(
            self._nodes, key=lambda node: (max(now, barred_until[node]), max(now, node.shunned_until), stalls[node])
        )


def encode(body: object) -> bytes | None:
    return None if body is None else json.dumps(body, allow_nan=False).encode()


def _parse(response: http.client.HTTPResponse, about: str | None) -> dict[str, Any]:
    """A proxy's own error page counts as an empty body."""
    text = response.read()
    body = json.loads(text) if "json" in response.getheader("Content-Type", "") else {}
    if not isinstance(body, dict) or (response.status == 200 and not body):
        raise ValueError("the reply is not Tollgate's")
    if about is not None and body.get("id", about) != about:
        raise ValueError("the reply is about another ID")
    return body


def _is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"
