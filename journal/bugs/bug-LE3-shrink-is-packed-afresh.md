# LE3. A shrink of a query with many unsplittable inputs was refused

Status: fixed

Found by a tester that was a model. On draining sites, a query of 24 unsplittable inputs dropped its smallest. In 5 of 120 cases that was `no_capacity`.

**Cause.** The old room was searched afresh, which is a nearly exact packing problem. The old placement was never tried.

**Fix.** If that search fails, `KeptInPlace` ties each unsplittable input that the replacement keeps, whole or smaller, to its old copy and route, and the planner tries again.
The first version allowed only the site where the input ran. A tester showed that this forbids the read of an input that had moved.

**Cost.** Such a replacement reads the old query from the history, and is planned once more.

**Test.** `TightShrinksTest`.
