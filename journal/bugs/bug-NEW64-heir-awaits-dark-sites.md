# An heir waited for the dark sites that it had inherited

Status: fixed

Found by a tester that was a model, on real processes. A cell of three sites inherited a fenced cell's four, as the runbook says. After a power failure it stayed down, with all its disks sound.

**Cause.** [NEW54's fix](bug-NEW54-witnesses-of-founding-sites.md) counted inherited sites as the cell's witnesses, and three of seven is under half.

**Fix.** Half of a cell's sites are enough whether those that came from a fenced cell are counted or left out. The stored list has the topology's version, so that replaying the log cannot take it back.

**A wrong first fix.** It never counted inherited sites. A new tester showed that a rebuilt region then hung on the one site that it had gained since. `WitnessCallTest.inheritedSitesCountIfTheyAnswer` shows that.

**Limit.** Inherited sites that are silent are given up, though they may remember more. That widens [J1](bug-J1-rollback-without-a-witness.md) for an heir with few other sites.

**Set aside.** Never counting a site that has moved. A cell that grew by moves between healthy cells would then have too few witnesses.

**Tests.** `OtherSitesTest.aSiteThatCameFromAFencedCellIsNotAwaited` and `replayingTheLogDoesNotTakeThemBack`.

**Rerun.** It holds: the heir comes back.
