# NEW117. Room at a site with no copy passes over the first in line

Status: fixed

It is the rest of [AD5](bug-AD5-line-passed-over.md), found by a model's reading of that fix, and shown in a test of the leader. It was not run on real processes.

Every site is full, and cores fall free at one to which the first query could send its data. A later query of less value takes them, unless the first one's nap has just ended.

**Cause.** A query stands in the lines that its refusal names, and in those of its inputs' copies.

**Tried.** Only argued. It could stand in the line of every full site. But an offer ends after four failed plans, so queries whose data cannot get there would use it up, and those that can run there would be passed over in turn.

**Fix.** A query also stands in the lines of the sites that it is allowed. One that may run anywhere stands in one more line, which all sites share. A site's release is offered to that line
and to its own, merged by rank, and each offer has its own four plans. After a vain plan there, the query waits for twice as many free cores, so those whose data cannot move soon drop out of the way.

**Limit.** A query that was offered many cores in vain at one site sleeps through fewer at another, until its nap ends.

**Tests.** `TenantLimitsTest.roomAtASiteWithNoCopyGoesToTheFirstInLine` and `WaitingTest.queriesWhoseDataCannotReachASiteDoNotUseUpItsOffer`.
