# NEW3300. A running tenant could be moved under a quota, which was then exceeded

Status: fixed

**Found by** a tester, which is a model, on real processes. It was never released. After 500 unlisted tenants had each run a query, another held 50 cores, and was given a parent with `max_cores: 50`. The edit passed, and 100 cores ran under that quota.

**Cause.** The check read the view of the day, which pools unlisted tenants past 500, so the tenant looked idle. It also missed a tenant that comes under the parent of `*` because its entry is deleted.

**Fix.** Where the pooled row has running queries, each joining tenant is looked up among the leases themselves. The names of both topologies count as joining.

**Test.** `NewParentsTest`, and the tester's script on real processes.
