# NEW2482. A new leader leaves a dead site out of `lease.down` for half a second

Status: open

Found by a tester that was a model, on real processes, after three of three elections. No admission rests on that list.

**Cause.** A leader takes a site for reachable until its own probe has gone unanswered, and the log does not say what the last leader knew.

**Weighed, and not built.** To list every site that has not yet answered would have healthy holders stop at each election. To hold renewals back until the probes end would lengthen every failover. The cure is a record of what is down.

**Expected failure.** `SiteHealthTest.aNewLeaderStillSaysThatItIsDown`.
