"""The token, the trusted authority and its revocations, which follow their files."""

import os
import ssl
from contextlib import suppress
from pathlib import Path

from ._revocations import Revocations

File = str | os.PathLike[str] | None


class Credentials:
    """A file that cannot be used, as while it is being replaced, leaves its last contents in force."""

    def __init__(self, token: str | None, token_file: File, ca_file: File) -> None:
        if token and token_file:
            raise ValueError("Give either token or token_file.")
        self._token_file = Path(token_file).absolute() if token_file else None
        self._ca_file = Path(ca_file).absolute() if ca_file else None
        self._token = _checked(self._token_file.read_text("utf-8-sig") if self._token_file else token or "")
        self._tls = ssl.create_default_context(cafile=self._ca_file)
        self._authority = b""
        self._revoked = Revocations.beside(self._ca_file) if self._ca_file else Revocations()

    @property
    def has_token(self) -> bool:
        return bool(self._token or self._token_file)

    def settings(self) -> list[str | None]:
        """The arguments with which another process makes the same."""
        files = [str(file) if file else None for file in (self._token_file, self._ca_file)]
        return [None if self._token_file else self._token, *files]

    def headers(self) -> dict[str, str]:
        with suppress(OSError, ValueError):
            if self._token_file and self._token_file.is_file():
                self._token = _checked(self._token_file.read_text("utf-8-sig")) or self._token
        return {"Authorization": f"Bearer {self._token}"} if self._token else {}

    def tls(self) -> ssl.SSLContext:
        with suppress(OSError):
            if self._ca_file and self._ca_file.is_file() and (text := self._ca_file.read_bytes()) != self._authority:
                self._tls = ssl.create_default_context(cafile=self._ca_file)
                self._authority = text
        return self._tls

    def check_not_revoked(self, connection: ssl.SSLSocket) -> None:
        with suppress(OSError, ValueError):
            if self._ca_file:
                self._revoked = Revocations.beside(self._ca_file)
        self._revoked.check(connection)


def _checked(text: str) -> str:
    token = text.strip()
    if not (token.isascii() and token.isprintable()):
        raise ValueError("The token must be printable ASCII.")
    return token
