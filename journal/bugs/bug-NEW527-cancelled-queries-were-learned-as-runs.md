# NEW527. Cancelled and expired queries were learned as runs, so floors came out wrong

Status: fixed

Found by a tester that was a model, on real processes. After 64 queries were cancelled at once, a tenant's floor fell from 0.50 to 0.25, which would have ended its next query late. One quick cancel took `shortest_s` from 10 to 0.003.

**Cause.** Every release counted as a whole run, at its floor. `replay` never cancels a query with a floor, so it could not show this.

**Fix.** Only a query that completes, and is not replaced, counts. Once a tenant reports `full_speed_s`, only its reports do. An unreported run on a floor can raise the estimate, and never lower it.

**Limit.** For a tenant that never reports, a failed query that completes at a floor of 1 looks like a quick one.

**Test.** `DeadlinesTest.runsThatAreCutShortOrUntimedLowerNoEstimate` failed before.
