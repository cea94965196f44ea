"""A client for Tollgate, which decides whether an analytics query runs, and where."""

from .client import Client
from .errors import Conflict, LeaseLost, NoStandIn, NotAdmitted, Refused, TollgateError, Unavailable
from .model import Actual, Blocker, Input, Part, Placement, Query, Record
from .reservation import Reservation

__all__ = [
    "Actual",
    "Blocker",
    "Client",
    "Conflict",
    "Input",
    "LeaseLost",
    "NoStandIn",
    "NotAdmitted",
    "Part",
    "Placement",
    "Query",
    "Record",
    "Refused",
    "Reservation",
    "TollgateError",
    "Unavailable",
]
