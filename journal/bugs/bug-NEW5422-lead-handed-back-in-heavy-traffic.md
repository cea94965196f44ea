# NEW5422. The lead is handed back in heavy traffic, for no gain

Status: fixed

At 300 sites, one of the three worst cells was so only because its lead went back to the preferred replica in the run.

**Found by** [a run on real machines](../where-the-time-goes.md).

**Cause.** The hand-back went by the preferred replica's health alone.

**Fix.** Within a region it waits for light traffic. See [the entry](../starved-leaders.md#moving-only-when-staying-is-worse). `StarvationTest.withinARegionTheLeadIsHandedBackOnlyOnceHeavyTrafficHasEnded` fails without it.
