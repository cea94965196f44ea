# KN32. Three cells race for a site's last room, and none wins

Status: open

Three cells ask at once for a site's last 20 cores, while idle loans are out. With round trips of 80 to 180 ms, all three got `no_capacity` in 26 of 30 races. With no delay, or in turn, one always won.

**Found by** a model's reading. A tester that was a model then showed it on real processes.

**Cause.** Not traced. It is likely that each cell keeps its small part of the room for its own query until all three run out of time. [NEW116](bug-NEW116-race-while-a-guarantee-drains.md) first measured it, in the simulation.

**Right.** One is admitted. No fix was tried.

**Expected failure.** `testing/bugs/run --scripts KN32` shows it.
