# FI5. A copy with no route was kept current for nothing

Status: fixed

**Found by.** A tester, which is a model.

**How it showed.** Adding `b:7` to a CSV catalog took `what-if`'s month to $0, where `--copy` gave $3,000.

**Cause.** Upkeep was summed over the links of an empty route.

**Fix.** Such a copy is fed by the cheapest route, as with `--copy`, in `advise` too. `what-if` says so if an edit changes a copy whose table has no `gb_per_day`.

**Test.** `TrueFiguresTest.aCopyWithNoRouteIsFedByTheCheapest`.
