# NEW61. A restarted Trino router never released what Trino did not list

Status: fixed

**Found by.** A tester that was a model, on real processes. Its report was lost: see [NEW51](bug-NEW51-trino-release-lost-in-an-outage.md).

**How it showed.** While no router ran, one statement never started, and another's coordinator restarted. The next router left both leases held, with over four hours to go.
The manual said that they stay only until the next router starts.

**Cause.** A new router learned of leases only from the trace tokens in Trino's list.

**Fix.** It also reads Tollgate's list when it starts. A lease whose query Trino does not show within `start_timeout_s` is cancelled. A router of other clusters may use the same Tollgate and the same sites, so each ID
now begins with a tag, made from the router's authority and its first cluster's address.

**Test.** `StrayLeasesTest.aNewRouterReleasesWhatTrinoDoesNotListButWaitsForALateStart`, which fails without the fix. Two more cases there say what must be left alone.

**The first case again.** On the real gateway and Trino, with a `start_timeout_s` of 20, both were cancelled 21 s after the router's start.

**Cost.** Leases of an older router, or from before a change of that authority or address, bear another tag, and are left to expire. So is one at a cluster that stays silent.

**What went wrong.** The first draft also cancelled such a lease once Tollgate found its site down, as for a statement that was just posted. But this one's query may have been running for hours behind a cut, and would have been killed.
