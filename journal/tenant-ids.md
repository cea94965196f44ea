# Keeping tenants apart when IDs are shared

## The problem

An ID is unique in the whole cluster, its first decision is for ever, and cancelling an ID that has none records a
rejection. With several tenants, each of these rules is a way to hurt a neighbour:

- Submitting under another's ID returns 409, whose body is the other's placement.
- Cancelling `nightly-42` before its owner submits it rejects that query for ever.
- Submitting `nightly-42` first does the same.

## The options

This was decided by argument. Only the last was built.

| option | reading | cancelling ahead | taking an ID first | cost |
| --- | --- | --- | --- | --- |
| The leader compares the caller with the stored query's tenant. | Stopped, but 403 against 404 tells which IDs exist. | Needs an owner for a rejection that has no query. | Not stopped. | A field in every request, and a check on every path through the core. |
| The node silently prefixes a tenant's IDs. | Stopped. | Stopped. | Stopped. | One query has two IDs, and the history, the audit and an operator see the one that the client does not. |
| A tenant's token may use only IDs that begin `TENANT:`. | Stopped. | Stopped. | Stopped. | Clients must add the prefix. |

## Why the last

It is the only one that stops all three and keeps one ID for one query. The check needs no state, so it runs at the
first node, and the core knows nothing of tokens. Its cost is paid once: the first request without the prefix gets a 403
that says what to type. A tenant's name in a token cannot hold a colon, so no prefix lies inside another.

## The tokens file must not give a request its meaning

At first a prefix counted only if its tenant had a token. So `c:1` with no `tenant` was stored for `default`, outside c's
quota, and once c had a token the same request meant another query and got 409. Naming another tenant under that prefix
went from 200 to 403 in the same way. These were weighed, and only the last was built:

| rule | why not |
| --- | --- |
| The caller's token fills in the tenant, and the prefix never does. | A gateway's `c:1` would escape c's quota, and c's own retry of it would differ. |
| The prefix counts if the topology lists that tenant. | The topology changes too, and an agent's copy may be old. |
| The prefix always counts. | On loopback, and in `replay`, `tenant` would no longer default to `default`. |
| The prefix counts wherever tokens are required. | Chosen. An ID such as `10:00-job` now counts for a tenant `10`, unless it names one. |

A token for every tenant may now name any tenant under any prefix. Refusing that always would have broken stored retries.

Records of the first rule hold `default` where a retry now says `c`. The leader could have compared more loosely, but then
a cluster would answer 409 until its leaders were upgraded. Instead the first node, on a 409, sends the query once more with
no tenant. The ID is decided by then, so that records nothing, and it works with a leader of any release.

**A lease from 0.1.0 whose ID has a colon** may be stored with no tenant. With tokens, a replacement whose ID has that prefix counts for a tenant, and so gets 400, as in the last release. By reading, this is no bug:
0.1.0 had no `replaces`, the old lease is untouched, and an ID with no colon can replace it.
