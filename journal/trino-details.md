# The Trino router in detail

The [manual](../docs/trino.md) says what a user needs. This has the rules and numbers behind it.

## The router's own queries

They have the source `tollgate-router`, and read no rows. Give the router's user a resource group that does not queue, selected by `authenticatedUser`, since it sends one under an analyst's name.
The router waits 8 s for an answer, or 2 s in an analyst's queue. It needs no right to impersonate anyone.

| query | when | purpose |
| --- | --- | --- |
| `SHOW SESSION` | every 5 s | It shows `query.max-run-time`. A cluster with no workers is used only if no other may run the statement. |
| A comment, under the analyst's name, which fails | at most every 10 s for each user | It shows whether the router may view and kill that user's queries. If not, the cluster gets none of them. |
| Another comment, with the analyst's [credentials](../docs/trino.md#analysts-credentials) | every 10 s while they are in use, and for each post that Trino refuses | It shows whether Trino takes them. |
| `SELECT 1` with the session property `tollgate_rules`, which is denied | at most every second while statements arrive, if the catalog has `allowed_sites` | The denial says which [rules](../docs/trino-residency.md) the cluster enforces. With any but the catalog's, it gets no statement. |
| `SELECT 1 FROM table LIMIT 0` | for each table of a statement, at each cluster that may not read all tables | If the rules deny a table behind a view, the statement goes to another cluster. |
| `DESCRIBE OUTPUT` of the statement or its tables, as the analyst | once for each statement, at those clusters | Likewise for row filters and masks. It takes one place in the analyst's resource group. |

## Restarting the router

The router needs no disk, and a restart loses no query. It looks for its own leases in Tollgate's list of running queries when it starts, after a release has failed, and every 10 minutes.
It completes a lease whose query Trino lists as ended, and after `start_timeout_s` cancels one whose query Trino does not list.

It knows its leases by a tag in their IDs, made from its `authority` and the first cluster's `url`. After a change of either, it goes by each lease's label `tollgate.trino.SITE`, which identifies the coordinator.
That must have kept its `node.environment`, and either its `url` with its `node.id` or its own address, or both of those under the same `authority`. Other leases that Trino does not list are left to expire.

## How long a lease must be

While no router runs, only Trino's `query.max-run-time` stops a query. So the router sends a statement to a cluster only if its lease covers that time plus twice `start_timeout_s`.
The example allows 4 hours. A tenant's `max_lease_s` and `max_run_s` shorten its leases, so keep those as high. A cluster can tell its limit only once it has a worker.

If you let users set `query_max_run_time`, a session's own value counts instead. A query that gets too high a value from `WITH SESSION` or a session property manager is killed when the router first lists it, within about a second.

A statement with the client tag `tollgate-preemptible` is [preemptible](../docs/preemption.md): the router kills it when its spare capacity is taken back. While no router runs, nothing does, and it runs on until Trino's limit.

A long lease has a cost: if a query ends while no router runs, its capacity stays reserved until the next router releases it or `lease_s` has passed.

## Statements that never start

A client whose [credentials](../docs/trino.md#analysts-credentials) Trino takes may post a statement and never start it. Its bill stays, but the router limits what such statements hold:

- Unstarted statements may hold a tenth of a site's cores, not counting the largest of them. Further ones wait their turn for up to 10 s or `max_wait_s`. While any waits, those that have not started within 3 s are cancelled.
- A statement of a transaction goes first, once Trino's event has told the router that the transaction began. Next goes a user whose last statement from the same address started, and then those who have sent least.
- A statement whose turn does not come is forwarded with no lease, and Trino fails it before it runs, on the unknown session property `tollgate_is_crowded_so_run_this_statement_again`.
  That failure shows that Trino accepted its credentials, so the next try goes ahead of all others. A statement of a transaction gets HTTP 400 instead.
- A request that repeats an unstarted one, as after a lost answer, gets the first one's lease once that is 3 s old. If both start, the later is killed.
- Every unstarted statement is cancelled at `start_timeout_s`. If its cluster cannot be listed, it may be running, so the router waits until the cluster refuses connections or Tollgate finds its site down.

Such a request also causes the router's own queries, and one of them shows in Trino's log under the name that the request gives.

## The tests

`TrinoTrial` covers admission and failures, `TrinoSignInTrial` credentials, and `TrinoResidencyTrial` the rules for allowed sites. [The manual](../docs/trino.md#the-tests) has the command.

## Built-in table functions

The gateway takes the short name of `sequence` or `exclude_columns` for a table's, so the catalog must cover the session's schema.

## Credentials, and slow listings

The gateway asks the router before Trino checks credentials. So the example's `gateway.yaml` passes the `Authorization` header on, and says so with `?credentials=passed` in the router's address.
The router tries the credentials at each cluster, and admits the statement only at those that take them. If none does, the post goes on with no lease and gets Trino's own answer, such as HTTP 401. It takes no room and is not billed.

The router is not told whether a post reached the gateway over HTTPS, so it tries each as if it had. `http-server.authentication.allow-insecure-over-http` therefore lets no analyst in.

- A flood of posts that is faster than Trino can refuse their credentials, from a real user's own address, under that user's name or ever new ones, can fail the first try of that user's statements, and every try to start a transaction. It also crowds out a transaction that began before the router started, or whose event was lost. Restrict who reaches the gateway.

If a cluster takes over 5 s to list its ended queries, a repeated request gets a lease of its own, and the router asks about each query that leaves the list.
