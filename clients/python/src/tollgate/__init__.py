"""A client for Tollgate, which decides whether an analytics query runs, and where."""

from .client import Client
<<<<<<< HEAD
from .errors import Conflict, LeaseLost, NoStandIn, NotAdmitted, Refused, TollgateError, Unavailable
from .model import Actual, Blocker, Input, Part, Placement, Query, Record
||||||| constructed merge base
from .errors import Conflict, LeaseLost, NotAdmitted, Refused, TollgateError, Unavailable
from .model import Actual, Blocker, Input, Part, Placement, Query, Record
=======
from .errors import Conflict, GaveUp, LeaseLost, NotAdmitted, Preempted, Refused, TollgateError, Unavailable
from .model import Actual, Blocker, Deadline, Input, Part, Placement, Query, Record, Speed
>>>>>>> 55539368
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
