"""The certificates that `revoked.json`, beside the authority's file, says are no longer trusted."""

import hashlib
import json
import re
import ssl
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

FILE = "revoked.json"


@dataclass(frozen=True)
class Revocations:
    sha256: frozenset[str] = frozenset()
    # By node, in seconds since 1970: its certificates whose validity began earlier.
    valid_from_before: dict[str, int] = field(default_factory=dict)

    @classmethod
    def beside(cls, authority: Path) -> "Revocations":
        """No file is an empty list."""
        file = authority.with_name(FILE)
        try:
            listed = json.loads(file.read_text("utf-8-sig"))
            times = listed.get("valid_from_before") or {}
            if listed.keys() - {"sha256", "valid_from_before"} or not all(
                re.fullmatch("[0-9a-f]{64}", digest) for digest in listed["sha256"]
            ):
                raise ValueError("it has an unknown field, or an entry that is not 64 of 0-9 and a-f")
            return cls(frozenset(listed["sha256"]), {node: int(time) for node, time in times.items()})
        except (FileNotFoundError, NotADirectoryError):
            return cls()
        except (ValueError, KeyError, TypeError, AttributeError) as fault:
            raise ValueError(f"{file} is no list of revocations: {fault}. Copy it again from the kit.") from fault

    def check(self, connection: ssl.SSLSocket) -> None:
        if not self.sha256 and not self.valid_from_before:
            return
        fields: dict[str, Any] = connection.getpeercert() or {}
        name = dict(pair for part in fields["subject"] for pair in part).get("commonName", "")
        digest = hashlib.sha256(connection.getpeercert(binary_form=True) or b"").hexdigest()
        if digest in self.sha256 or ssl.cert_time_to_seconds(fields["notBefore"]) < self.valid_from_before.get(name, 0):
            raise ssl.SSLCertVerificationError(f"the certificate of {name} is revoked")
