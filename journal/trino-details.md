# The Trino router in detail

The [manual](../docs/trino.md) says what a user needs. This has the rules and numbers behind it, as of 0.4.0, and how to run its tests.

## The router's own queries

They have the source `tollgate-router`, and read no rows. Give them a resource group that does not queue, selected by `authenticatedUser`, since one is sent under an analyst's name.
The router waits 8 s for an answer. It needs no right to impersonate anyone.

| query | when | purpose |
| --- | --- | --- |
| `SELECT 1` | every 5 s | A cluster with no workers is used only if no other may run the statement. |
| A comment, under the analyst's name, which fails | at most every 10 s for each user | It shows whether the router may view and kill that user's queries. If not, the cluster gets none of them. |
| `SELECT 1` with the session property `tollgate_rules`, which is denied | at most every second while statements arrive, if the catalog has `allowed_sites` | The denial says which [rules](../docs/trino-residency.md) the cluster enforces. With any but the catalog's, it gets no statement. |
| `SELECT 1 FROM table LIMIT 0` | for each table of a statement, at each cluster that may not read all tables | If the rules deny a table behind a view, the statement goes to another cluster. This works best if the router's user may select from views. |

## Restarting the router

The router needs no disk, and a restart loses no query. It looks for its own leases in Tollgate's list of running queries when it starts, after a release has failed, and every 10 minutes.
It completes a lease whose query Trino lists as ended, and after `start_timeout_s` cancels one whose query Trino does not list.

It knows its leases by a tag in their IDs, made from its `authority` and the first cluster's `url`. If you change either, earlier leases that Trino does not list are left to expire.

## How long a lease must be

While no router runs, only Trino's `query.max-run-time` stops a query. So keep `lease_s` above that time plus twice `start_timeout_s`, and do not let users raise the limit.
The example allows 4 hours. A tenant's `max_lease_s` shortens its leases, so keep that as high.

A long lease has a cost: if a query ends while no router runs, its capacity stays reserved until the next router releases it or `lease_s` has passed.
With a shorter lease, a query can outlive it while the router is down, and a router that starts while Tollgate is unreachable kills the queries whose leases may have ended.

## Statements that never start

The gateway asks the router before Trino checks credentials. So anyone who reaches the gateway can have a statement admitted, though it never starts. The router limits what such statements hold:

- Unstarted statements may hold a tenth of a site's cores, not counting the largest of them. Further ones wait their turn for up to 10 s or `max_wait_s`. While any waits, those that have not started within 3 s are cancelled.
- A statement of a transaction goes first, once Trino's event has told the router that the transaction began. Next goes a user whose last statement from the same address started, and then those who have sent least.
- A statement whose turn does not come is forwarded with no lease, and Trino fails it before it runs, on the unknown session property `tollgate_is_crowded_so_run_this_statement_again`.
  That failure shows that Trino accepted its credentials, so the next try goes ahead of all others. A statement of a transaction gets HTTP 400 instead.
- A request that repeats an unstarted one, as after a challenge to sign in, gets the first one's lease once that is 3 s old. If both start, the later is killed.
- Every unstarted statement is cancelled at `start_timeout_s`. If its cluster cannot be listed, it may be running, so the router waits until the cluster refuses connections or Tollgate finds its site down.

Such a request also causes the router's own queries, and one of them shows in Trino's log under the name that the request gives.

## The tests

These run `examples/trino` with the real gateway and two Trino servers. `TrinoTrial` covers admission and failures, and `TrinoResidencyTrial` the rules for allowed sites.
They need JDK 25, PostgreSQL, OpenSSL and curl, and download 1 GB.

```sh
TRINO_JAVA_HOME=/path/to/jdk-25 POSTGRES_BIN=/usr/lib/postgresql/15/bin \
  ./mvnw verify -Ptrino -pl tools/cli -am -Dtest=none -DclusterTests.forks=1
```

## Built-in table functions

The gateway takes the short name of `sequence` or `exclude_columns` for a table's, so the catalog must cover the session's schema.
