# KN8. With a short lease, a Trino query outlived it once the router died

Status: fixed

**Found by.** A reviewer, which is a model, reading what [J8](bug-J8-query-outlives-lease.md) left.

**How it showed.** With a short `lease_s` or `max_lease_s`, or no `query.max-run-time`, the router admitted a statement that nothing would stop at its lease's end.

**Cause.** The router never read Trino's limit. It only warned of a short `max_lease_s`.

**Fix.** The query that looks for workers every 5 s now asks for the limit. A statement goes only to a cluster whose limit, or the session's own, fits its lease. Otherwise it is refused, with the cure, before anything is reserved.
A limit that is raised inside Trino shows in its list of queries, and that query is killed.

**Test.** `RunLimitTest`, and on real servers `TrinoTrial.aStatementThatCouldOutliveItsLeaseIsRefused`.

**Cost.** A set-up with leases shorter than Trino's limit gets refusals until one of them is changed. A cluster that has had no worker since it or the router started gets no statement.
The trials used a lease of 24 s beside a limit of 4 hours, and now use 79 s and 55 s.

**What remains.** Where the operator lets users raise the limit, which the example does not, a query that does so by `WITH SESSION` escapes if the router dies in the second before it lists that query.
