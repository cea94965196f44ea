"""What can go wrong."""

from .model import Record


class TollgateError(Exception):
    """The base of this package's errors."""


class Unavailable(TollgateError):
    """No node answered in time. The outcome is unknown, and the call is safe to repeat."""


class Refused(TollgateError):
    """The request itself is at fault, as with a malformed query or a wrong token."""

    def __init__(self, status: int, detail: str) -> None:
        super().__init__(status, detail)
        self.status = status
        self.detail = detail

    def __str__(self) -> str:
        return f"{self.detail} (HTTP {self.status})"


class NoStandIn(TollgateError):
    """No second process can renew leases while a call keeps the interpreter's lock. Nothing was submitted."""

    def __str__(self) -> str:
        return (
            f"{self.args[0]} So a call that keeps the interpreter's lock could outlast its lease. Use `tollgate run`,"
            " or pass stand_in=False to Client if no call keeps the lock for half of lease_s."
        )


class _AboutRecord(TollgateError):
    def __init__(self, record: Record) -> None:
        super().__init__(record)
        self.record = record


class Conflict(_AboutRecord):
    """The ID belongs to a different query, whose record is `record`."""

    def __str__(self) -> str:
        return f"{self.record.id} belongs to a different query. Use a new ID."


class NotAdmitted(_AboutRecord):
    """The query was rejected, or its ID has run or is running elsewhere. A new attempt needs a new ID."""

    def __str__(self) -> str:
        if self.record.held:
            return f"{self.record.id} is held by another submitter. Use a new ID."
        if self.record.lease_state:
            return f"The lease of {self.record.id} has already ended: {self.record.lease_state}. Use a new ID."
        return f"{self.record.id} was rejected as {self.record.reason}. {self.record.message}"


class LeaseLost(TollgateError):
    """The lease ended, or could not be renewed, while the work ran."""


class GaveUp(LeaseLost):
    """The query had only spare capacity, and was held back until even full speed would be late."""


class Preempted(LeaseLost):
    """Preemptible work that cannot slow has lost its spare capacity. It may start again under a new ID."""
