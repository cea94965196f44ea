# FI13. With deadlines, other tenants run on a tenant's guaranteed cores

Status: open

In a replay, a tenant has 80 of 100 cores guaranteed. Its one query gets a floor of 0.5, and overruns by half. Another tenant's short queries run on 60 cores meanwhile, and the guaranteed query is late. Only `replay` has deadlines.

**Found by** a tester that was a model, on real processes.

**Cause.** `RankedSharing` shares out a site's whole capacity by rank alone.

**Right.** A guarantee's spare cores go to its tenant first. No fix was tried.

**Expected failure.** `testing/bugs/run --scripts FI13` shows it.
