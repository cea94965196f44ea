# NEW117. Room at a site with no copy passes over the first in line

Status: fixed

It is the rest of [AD5](bug-AD5-line-passed-over.md), found by a model's reading of that fix, and shown in a test of the leader. It was not run on real processes.

Every site is full, and cores fall free at one to which the first query could send its data. A later query of less value takes them, unless the first one's nap has just ended.

**Cause.** A query stands in the lines that its refusal names, and in those of its inputs' copies.

**Fix.** It also stands in a second line at each other full site where it may run, within the 32 lines that a query has. Room is offered to both lines in one order, and each has its own four vain plans. So queries whose data cannot get there use up only their own line's offer.

**Test.** `TenantLimitsTest.roomAtASiteWithNoCopyGoesToTheFirstInLine`.

**Cost.** Up to four more plans for a release.

**Since then.** [One line](../one-line.md) has replaced this design, and passes the same tests.
