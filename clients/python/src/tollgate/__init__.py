"""A client for Tollgate, which decides whether an analytics query runs, and where."""

from .client import Client
from .errors import Conflict, GaveUp, LeaseLost, NoStandIn, NotAdmitted, Preempted, Refused, TollgateError, Unavailable
from .model import Actual, Blocker, Deadline, Input, Part, Placement, Query, Record, Speed
from .reservation import Reservation

__all__ = [
    "Actual",
    "Blocker",
    "Client",
    "Conflict",
    "Deadline",
    "GaveUp",
    "Input",
    "LeaseLost",
    "NoStandIn",
    "NotAdmitted",
    "Part",
    "Placement",
    "Preempted",
    "Query",
    "Record",
    "Refused",
    "Reservation",
    "Speed",
    "TollgateError",
    "Unavailable",
]
