# BK1. One weight or guarantee stops all spare at a busy site

Status: fixed

8,000 preemptible queries of 4,000 tenants shared a site, and 300 ended and started each second. Within 5 s of one tenant's getting a weight, every query had speed 0, and a rigid job was stopped as `unreachable`. Found by a tester that was a model, on real processes.

**Cause.** Each new claim made the agent add up all wants, divide among all tenants and recount all shares. Once its thread was 2.5 s behind, every offer was out of date when it was made.

**Fix.** Wants and uses are running sums, so an offer takes logarithmic time, and divisions are paced (`Division`). An agent skips claims that have waited 0.5 s, and answers running rigid work before anything else. See [the design](../running-shares.md).

**Cost.** With over 256 tenants at a site, the parts can be up to 250 ms old.

**Tests.** `ManyTenantsTest` counts the tenants visited, and compares every offer with the plain computation. `LateClaimsTest` and `SpareThreadTest` cover the queue.
