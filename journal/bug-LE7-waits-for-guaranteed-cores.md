# LE7. A query waits, to save money, for another tenant's guaranteed cores

Status: open

80 of a site's 100 cores are guaranteed to a tenant that runs there for 20 s. Another tenant's query of 50 cores has its data there, and may wait. It waits the 20 s, and then goes to a second site that was idle all along.

**Found by** a tester that was a model, on real processes.

**Cause.** `CheaperLater` plans on an idle estate without its guarantees.

**Right.** It goes to the second site at once. No fix was tried.

**Expected failure.** `testing/bugs/run --scripts LE7` shows it.
