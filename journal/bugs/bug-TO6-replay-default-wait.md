# `replay` gave up on queries under `default_max_wait_s`

Status: fixed

With any loss, queries that waited by their tenant's default were called `unanswered`.

**Found by** a tester that was a model.

**Cause.** The client's patience went by the query's own `max_wait_s`.

**Fix.** It goes by the tenant's rules.

**Test.** `ReplayLossTest.aClientWaitsAsLongAsItsTenantsDefault`. The first case holds.
