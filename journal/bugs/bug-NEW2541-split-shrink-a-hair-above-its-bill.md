# NEW2541. A split query's shrink is refused

Status: fixed

A query of 300 cores ran on two sites, which were then set to `draining`. A replacement with 100 cores and the same data got `no_capacity`. So did 45 of 4,662 shrinks in a sweep.

**Found by** a tester that was a model, on real processes.

**Cause.** `ShrinkPlanner` planned with no cap on the bill, and dropped a plan that cost more than the old one. Rounding to whole millicores can move a hair of an input to the dearer route.
It takes a rate so low that a link's last kbit/s has room for that hair, so the first version of the test missed it.

**The same mistake elsewhere.** The budget was also checked only afterwards. With it spent, a shrink that gave just the `gb` left to move could be `over_budget`.
The other planners already plan within the cap and the budget.

**Fix.** A plan above the old bill, or above what the old payment and the budget cover, is made again with that cap.

**Cost.** Such a replacement is planned up to twice more.

**Test.** `SplitShrinksTest`.

**Run again.** The tester's script and sweep hold on real processes.
