"""Sends a request to one node after another until it has an answer."""

import http.client
import ipaddress
import json
import random
import ssl
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from typing import Any
from urllib.parse import urlsplit

from .errors import Refused, Unavailable

# A node is told to answer within the first, if only to say "not yet". So one that misses the second is not running.
ANSWER_WITHIN_S = 1.0
SOCKET_TIMEOUT_S = 3.0
SHUN_S = 5.0
# How long a node that is starved of processor time counts as having stalled every call once.
STARVED_S = 30.0
# Two nodes that each take this long to fail could pass a call to and fro, while a third is sound.
STALL_S = 0.5
FIRST_PAUSE_S = 0.025
LONGEST_PAUSE_S = 0.8
# A floor allows for more than this, so a shorter wait is not worth telling.
BRIEF_WAIT_S = 0.1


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
    def __init__(self, url: str, token: str | None, tls: ssl.SSLContext) -> None:
        self.url = urlsplit(url)
        if self.url.scheme not in ("http", "https") or not self.url.hostname or self.url.username:
            raise ValueError("A URL is not a node's address. Write it as https://HOST:PORT.")
        if token and self.url.scheme == "http" and not _is_loopback(self.url.hostname):
            raise ValueError(f"{url} would send the token unencrypted. Use https.")
        self.shunned_until = 0.0
        self.starved_until = 0.0
        self.untrusted = False
        self._tls = tls
        self._idle: list[http.client.HTTPConnection] = []
        self._headers = {"Content-Type": "application/json", **({"Authorization": f"Bearer {token}"} if token else {})}

    def ask(self, method: str, path: str, body: bytes | None, timeout_s: float) -> Reply:
        """Status 0 stands for no usable reply."""
        sent_at = time.monotonic()
        try:
            with self._connection(timeout_s) as connection:
                connection.request(method, self.url.path.rstrip("/") + path, body, self._headers)
                response = connection.getresponse()
                retry_after = response.getheader("Retry-After", "")
                self.untrusted = False
                if response.getheader("Tollgate-Starved"):
                    self.starved_until = time.monotonic() + STARVED_S
                return Reply(
                    response.status, _parse(response), sent_at, int(retry_after) if retry_after.isdecimal() else 0
                )
        except (OSError, http.client.HTTPException, ValueError) as fault:
            self.untrusted = isinstance(fault, ssl.SSLCertVerificationError)
            self.close()
            self.shunned_until = time.monotonic() + SHUN_S
            return Reply(0, {"detail": str(fault)}, sent_at)

    def close(self) -> None:
        with suppress(IndexError):
            while True:
                self._idle.pop().close()

    @contextmanager
    def _connection(self, timeout_s: float) -> Iterator[http.client.HTTPConnection]:
        """Connections are kept, because a TLS handshake costs a node as much as many decisions."""
        try:
            connection = self._idle.pop()
            connection.sock.settimeout(timeout_s)
        except IndexError:
            connection = self._new_connection(timeout_s)
        try:
            yield connection
        except BaseException:
            connection.close()
            raise
        if connection.sock:
            self._idle.append(connection)

    def _new_connection(self, timeout_s: float) -> http.client.HTTPConnection:
        if self.url.scheme == "https":
            return http.client.HTTPSConnection(self.url.netloc, timeout=timeout_s, context=self._tls)
        return http.client.HTTPConnection(self.url.netloc, timeout=timeout_s)


class Nodes:
    def __init__(self, urls: Sequence[str], token: str | None, ca_file: str | None) -> None:
        if not urls:
            raise ValueError("Give the URL of at least one node.")
        if token and not (token.isascii() and token.isprintable()):
            raise ValueError("The token must be printable ASCII.")
        tls = ssl.create_default_context(cafile=ca_file)
        self._nodes = [Node(url, token, tls) for url in urls]

    def call(self, method: str, path: str, body: object, deadline: float, submitted_at: float | None = None) -> Reply:
        """Retries until a reply says something about the outcome. Times are by `time.monotonic`.

        With `submitted_at`, each request says how long the query has waited, which a new leader cannot know.
        """
        payload = None if body is None else json.dumps(body, allow_nan=False).encode()
        barred_until = dict.fromkeys(self._nodes, 0.0)
        stalls = dict.fromkeys(self._nodes, 0)
        start, pause_s = time.monotonic(), 0.0
        node = self._choose(barred_until, stalls)
        while True:
            time.sleep(max(0.0, start - time.monotonic()))
            # One silent node must leave time to try another.
            timeout_s = min(SOCKET_TIMEOUT_S, max(0.25, (deadline - time.monotonic()) / 2))
            within_s = timeout_s * ANSWER_WITHIN_S / SOCKET_TIMEOUT_S
            target = f"{path}{'&' if '?' in path else '?'}timeout_s={within_s:.3f}"
            waited_s = 0 if submitted_at is None else time.monotonic() - submitted_at
            told = f"&waited_s={waited_s:.3f}" if waited_s > BRIEF_WAIT_S else ""
            reply = node.ask(method, target + told, payload, timeout_s)
            if told and reply.status == 400 and reply.detail.startswith("waited_s:"):
                # The node is of an earlier release.
                reply = node.ask(method, target, payload, timeout_s)
            if not reply.inconclusive:
                return reply
            now = time.monotonic()
            barred_until[node] = now + (reply.retry_after_s or 0.25)
            if reply.status != 429 and now - reply.sent_at > STALL_S:
                stalls[node] += 1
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
        now = time.monotonic()
        return min(
            self._nodes,
            key=lambda node: (
                max(now, barred_until[node]),
                max(now, node.shunned_until),
                stalls[node] + (now < node.starved_until),
            ),
        )


def _parse(response: http.client.HTTPResponse) -> dict[str, Any]:
    """A proxy's own error page counts as an empty body."""
    text = response.read()
    body = json.loads(text) if "json" in response.getheader("Content-Type", "") else {}
    if not isinstance(body, dict) or (response.status == 200 and not body):
        raise ValueError("the reply is not Tollgate's")
    return body


def _is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"
