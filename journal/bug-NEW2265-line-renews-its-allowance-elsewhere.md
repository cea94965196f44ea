# NEW2265. A line of replacements can spend its bill once at each site

Status: open

A developer that was a model found it while fixing [NEW2001](bug-NEW2001-replacement-renews-its-allowance.md), of which it is the rest.

**Cause.** Each site's relay counts what a line has read by itself. So a query that reads all on spare, and is then moved, reads again on its credit.

**Cure,** not built. Relays would log their counts in the cell, which would end [KN45](bug-KN45-restart-renews-an-allowance.md) too. They have no identity of their own there yet.

**Expected failure.** `PermitsTest.aLineGetsNoNewAllowanceAtAnotherSite`.
