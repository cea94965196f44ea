# LE3. A shrink of a query with many unsplittable inputs is refused

Status: open

A query has 24 unsplittable inputs at six sites, which then drain. It is replaced by the same query, less its smallest input. 5 of 120 such shrinks got `no_capacity`.

**Found by** a tester that was a model, on real processes.

**Cause.** `ShrinkPlanner` searches the old room afresh, which is a nearly exact packing problem, and never tries the old placement.

**Right.** It is admitted, since the old placement less that input is a shrink. No fix was tried.

**Expected failure.** `testing/bugs/run --scripts LE3` shows it.
