# The Trino router

## The problem

Trino Gateway asks an external router for a routing group, and fails open. Its source (version 21,
`ExternalRoutingGroupSelector`) catches every failure of that call and takes the client's `X-Trino-Routing-Group`
instead. It does the same if the selector cannot even be built, which a missing `excludeHeaders` is enough for. A group
with no healthy cluster becomes the default group. An empty default group closes the second hole, but not the first.

## Keeping clients from naming a group

| option | outcome |
| --- | --- |
| Secret group names | Our first idea. `GET /api/public/backends` lists the clusters with their groups, and asks for no credentials. |
| A proxy in front that strips the header | One more process, and forgetting it is silent. Not built. |
| The router as the gateway's backend, checking a ticket | Every page of results would cross the router. Not built. |
| A secret client tag, which Trino's resource groups require | Users can read their own queries' tags. Not built. |
| A name that no header can hold | Chosen. |

The router's answer is JSON, but the fallback is a header, which Jetty reads as Latin-1. The gateway compares the two
with `String.equals`. So `tollgate→fra` can come only from the router. This rests on Jetty's decoding, so the test sends
that name as UTF-8 to a gateway whose router is dead, over HTTP/1.1 and HTTP/2. With a Latin-1 name planted in its
place, the gateway passed both posts on to Trino, and the test failed.

## Events or lists

The event listener says nothing when a query starts running late, never starts, or loses its event, and its token is no
use for a kill. We made the coordinator's list of queries the truth, and the event only a faster path that also brings
the figures. The ID travels as the trace token, so the list is all the state there is. A restart, a lost event and a lost
lease are then one comparison, and the router needs no disk.

- The sweep could beat the event and release a query without its figures. It now waits one more sweep.
- We planned a start timeout of 30 s. But Trino starts a query only at the client's first GET, which may come up to
  `query.client.timeout` after the POST: 5 minutes. A shorter timeout lets a slow client run until the next sweep with
  no lease. The default is 330 s, and the example lowers both.
- The gateway overrides a header only if the case matches, and otherwise sends both, the client's first. The router
  sees names in lower case, so it cannot match them. A client's own trace token is therefore refused.

A dead router kills nothing, so a query can outlive its lease. A lease as long as the longest query rules that out, but
the holder hears of a cancellation only at its next renewal, and a crash strands room for as long. We kept 60 s, and the
manual gives the other setting.

## The gateway's list of tables

We sent 19 kinds of statement to the real gateway and read what it posted. It found subqueries wherever we put them, but
listed no table at all for three:

```sql
WITH orders AS (SELECT * FROM orders) SELECT * FROM orders
UPDATE t SET a = 1
ALTER TABLE t EXECUTE optimize
```

It also reports success, with no tables, for SQL that is too long or not UTF-8. Letting statements with no tables through
for free, as we first meant to, would have let all of these run unadmitted. Now everything is admitted, and a pass over
the words finds the three. Trino 476's own parser would be exact, but needs a newer Java than the product does. Where a
word could be a table or a column, it counts if the catalog knows it.

## Who may call

The gateway can add no header of its own to the call. A secret in the URL would be in its log after each failure, since
it prints the URL. It and the event listener can both show a client certificate, so the router has one mode, mutual TLS.

## What the real engine showed

- The first run passed 10 of 11 cases. The spill was refused as congested, with an idle link and an idle site. Replay
  gave the same: after four queries of 0.01 GB, one of 30 GB needed a value of 437, and with none before it cost 0.18.
  The weight of a dollar had been learned from the tiny queries, which a router sends many of. The planner now caps what
  one ordinary hop can cost a query.
- Over HTTP/2 every statement failed, with the router alive. The gateway drops `Content-Length` but copies
  `content-length` into its own call, which then fails. With ordinary group names, those clients could always have chosen
  their own cluster. The example now excludes that spelling too.
- `import` read Trino 476's events rightly as they were. Durations come as seconds, and `tpch` reports rows but 0 bytes.
- The listener's plugin is not on Maven Central by itself, so the test fetches the whole server.

## A cluster that hides its queries

Trino leaves out of its list whatever the reader may not view, with no error. The router took such queries for ones that
never started, cancelled their leases while they ran, and only logged a warning.

| option | why not, or why |
| --- | --- |
| Run a probe query under another user | The router would need the right to impersonate. |
| Never cancel a lease whose query was not seen | Every post that is never started would hold room for good. |
| Cancel only once the list has shown another user's query, and stop using a cluster when a query ends whose user it does not list | Chosen. It needs no new right, and recovers once the rule is mended. |

A short query also ends unlisted, so the verdict waits for a list that includes ended queries. With the real Trino, the
rule was taken away and put back while the router ran: the next statement went to the other site, and the cluster was used
again 5 s after the verdict. What is still open is in the [limits](../docs/trino.md#limits).

That run failed another case, through a fault of the test. It polled the gateway with 19 posts that never started, which
held 7.6 of the site's 8 cores, so the next query was rightly refused. It now waits for their release.

## Trusting a filter

Trino 469 and older read only the first `state` of `/v1/query`. The router saw no running query, completed its lease, and
then killed it. Asking the version would not help behind a proxy, and one request for each state costs seven round trips.
So the filter is trusted only after a reply has held a state from the middle of the request, and until then the whole
list is read. The deeper fault was to conclude anything from a filtered list. A lease is now completed only after the
whole list has confirmed the absence, which also covers a state that a later Trino adds.

## Posts that never start

| option | why not, or why |
| --- | --- |
| Check credentials in the router | It would have to see every analyst's password or token. |
| Hold a token amount, and admit the real size once the query shows | Every query would run unadmitted for up to a second, and short ones for all their life. |
| A shorter start timeout alone | A steady flood still holds everything. |
| A fixed cap on what is unstarted | A statement larger than the cap could never run, and stale posts would keep the cap full for 330 s. |
| A cap beside the largest statement, a short queue, and cancelling the stale under pressure | Chosen. |

The cost is that large statements pass one at a time. While any wait, the router lists the clusters ten times a second.

The first version locked a new cluster for good. With the real gateway still starting, nine posts were admitted and went
nowhere. The router cancels nothing until a list has shown a user's query, and no query could get past the nine. Stale
posts now make way there too, but keep their leases until the list is proven.

## Transactions and spooling

A transaction's ID first appears in the reply to `START TRANSACTION`, which does not pass the router. All transactions
therefore go to one fixed cluster, which needs no state and survives a restart. A spooled segment's address is encrypted
and names no query. Probing each cluster for it would fetch it twice, and a probe of its `ack` would delete it. The router
instead replaces the client's list of encodings, and Trino sends the rows inline. No test runs a real spooling store.

The test for hidden queries and the order at the gate have since changed: see [J9](bugs/bug-J9-hidden-queries.md) and [J12](bugs/bug-J12-flood-crowds-out.md).
So has the length of a lease: see [J8](bugs/bug-J8-query-outlives-lease.md).
