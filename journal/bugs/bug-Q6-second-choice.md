# `over_budget` where a free placement fitted

Status: fixed

A tenant that could not pay for a transfer was refused, though its data's site had room.

**Found by** a tester that was a model.

**Cause.** The planner did not know the tenant's budgets or bandwidth quota, which then vetoed its choice.

**Fix.** If the cheapest flow exceeds them, `TenantRoom` solves again: with the bill capped, and with a toll on bandwidth that is just high enough. A second row in the solver for bandwidth would be exact, but touches every step of it.

**Cost.** Up to seven more solves, only for a query whose first flow is over a limit.

**Test.** `TenantLimitsTest.aBusySiteWithRoomIsChosenOverATransferPastALimit`. The first case holds.
