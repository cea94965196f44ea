# NEW117. Room at a site with no copy passes over the first in line

Status: open

It is the rest of [AD5](bug-AD5-line-passed-over.md), found by a model's reading of that fix, and shown in a test of the leader. It was not run on real processes.

Every site is full, and cores fall free at one to which the first query could send its data. A later query of less value takes them, unless the first one's nap has just ended.

**Cause.** A query stands in the lines that its refusal names, and in those of its inputs' copies.

**Tried.** Only argued. It could stand in the line of every full site. But an offer ends after four failed plans, so queries whose data cannot get there would use it up, and those that can run there would be passed over in turn.

**Expected failure.** `TenantLimitsTest.soDoesRoomAtASiteWithNoCopy`.
