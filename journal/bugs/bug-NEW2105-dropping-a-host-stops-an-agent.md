# NEW2105. Removing a site's dead first host stopped its sound agent

Status: fixed

Found by a tester that was a model, on real processes. In two runs, 25 and 40 queries were rejected for good while the steps were taken.

**Cause.** `Seating` numbers a site's agents anew, so `configure` stops the second one to start it as the first.

**Fix.** An agent keeps its number for as long as its host is listed. A new one is seated only on a host that has none.

**Test.** `KitTest.droppingASitesFirstHostLeavesItsOtherAgentRunning`.
