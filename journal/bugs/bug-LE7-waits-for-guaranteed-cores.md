# LE7. A query waits, to save money, for another tenant's guaranteed cores

Status: fixed

80 of a site's 100 cores are guaranteed to a tenant that runs there for 20 s. Another tenant's query of 50 cores has its data there, and may wait. It waits the 20 s, and then goes to a second site that was idle all along.

**Found by** a tester that was a model, on real processes.

**Cause.** `CheaperLater` plans on an idle estate without its guarantees.

**Fix.** That plan leaves out what is guaranteed to others. The same mistake was in the forecast: a query that ends within another's guarantee frees the site, but not the shared pool. The wait is now forecast for both.

**Test.** `WaitingTest.noQueryWaitsToSaveMoneyForAnothersGuarantee`.

**Run again.** The first case holds on real processes.
