# A short drain gave `never_fits`

Status: fixed

While a site was draining, queries that could run only there were refused for good, however long they might wait.

**Found by** a tester that was a model.

**Cause.** The estate as built, by which a refusal is judged final, gave a draining site no cores.

**Fix.** There it has them all. A retired site still gives `never_fits`.

**Test.** `TenantLimitsTest.aDrainIsWaitedOut`. The first case holds. `AgainstExactSolverTest` demanded the old answer, so its idle estate now has no drain either.
