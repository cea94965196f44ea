"""Connects to a host within a timeout, which the system's look-up of names does not have."""

import socket
import threading
from contextlib import suppress


class Addresses:
    def __init__(self, host: str, port: int) -> None:
        self._host = host
        self._port = port
        self._known: list[str] = []
        self._why_unknown = f"the name servers do not answer for {host}"
        self._lookup: threading.Thread | None = None

    def connect(self, timeout_s: float) -> socket.socket:
        """If the name servers are silent, it tries the addresses that they last gave."""
        lookup = self._lookup
        if not (lookup and lookup.is_alive()):
            lookup = threading.Thread(target=self._look_up, name=f"tollgate {self._host}", daemon=True)
            try:
                lookup.start()
                self._lookup = lookup
            except RuntimeError:  # The interpreter is ending.
                lookup = None
        if lookup:
            lookup.join(timeout_s / 4 if self._known else timeout_s)
        *others, last = self._known or [""]
        if not last:
            raise OSError(self._why_unknown)
        for address in others:
            with suppress(OSError):
                return socket.create_connection((address, self._port), timeout_s)
        return socket.create_connection((last, self._port), timeout_s)

    def _look_up(self) -> None:
        try:
            found = socket.getaddrinfo(self._host, self._port, type=socket.SOCK_STREAM)
            self._known = [str(address[0]) for *_, address in found]
        except (OSError, ValueError) as fault:
            self._why_unknown = str(fault)
