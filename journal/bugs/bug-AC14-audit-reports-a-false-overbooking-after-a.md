# AC14. audit reports a false overbooking after a department's quota moves

Status: open

**Found by** a model, on real processes of 0.6.0. Codes such as C1 number the tester's list of the manual's promises.

**Rank 3.** audit.md: it exits with 1 only for a broken promise.

**Steps.** A department has `max_cores` and a team with a guarantee. A query of 20 cores runs. `cell move --tenant dept`. Replace the query at the same size, and run `audit`.

**Got** "1. nothing is reserved beyond its capacity BROKEN: ... keeps more of v1/unkept-cores:dept than it needs, or than was held".

2 of 2 runs, and in one run under faults. Control (no guarantee): kept.

**Cause.** `QueryManager.closedByName` names the divided quotas in an event's `carried`. `CellHistory.book` looks them up among its holds, which never have them. So the audit does not check those quotas either.

**Cure.** Leave them out of `carried`, as pools are, or teach the audit about them.
