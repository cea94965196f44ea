# GR7. A rolling restart stops rigid work

Status: open

A cell's nodes were restarted in turn. A holder that listed replicas first lost its rigid job when the leader restarted. Those that listed agents first kept theirs. Found by a tester that was a model.

**Cause.** A holder that changes its node while there is no leader gets only its floor.

**Why it is open.** No cure has been tried. A leader should hand over before it stops. The project has no expected failure for it yet.
