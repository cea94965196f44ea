# NEW2244. `topology apply --wait` called a fenced cell's site drained

Status: fixed

Suspected by a model's reading, and shown in a unit test. A site that a fenced cell still owns is drained or lowered. The command printed "Everything has drained to its capacity", though that cell's queries may still run there.

**Cause.** `Occupancy.unsettled` left out all that a fenced cell owns, so as not to wait for it for ever.

**Fix.** Such a resource counts as not drained if it is closed, or this change lowers it. The message says to move it.

**Tests.** `OccupancyTest`.
