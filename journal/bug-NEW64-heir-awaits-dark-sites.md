# An heir waited for the dark sites that it had inherited

Status: fixed

Found by a tester that was a model, on real processes. A cell of three sites inherited a fenced cell's four, as the runbook says. After a power failure it stayed down, with all its disks sound.

**Cause.** [NEW54's fix](bug-NEW54-witnesses-of-founding-sites.md) counted inherited sites as the cell's witnesses, and three of seven is under half.

**Fix.** A site that came from a cell that is now fenced is not awaited. If its agent answers, what it has seen still counts against the log. The stored list has the topology's version, so that replaying the log cannot take it back.

**Set aside.** Never counting a site that has moved. A cell that grew by moves between healthy cells would then have too few witnesses.

**Tests.** `OtherSitesTest.aSiteThatCameFromAFencedCellIsNotAwaited` and `replayingTheLogDoesNotTakeThemBack`.

**Rerun.** It holds: the heir comes back.
