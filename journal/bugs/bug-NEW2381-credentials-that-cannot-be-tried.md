# NEW2381. The Trino router cannot try every post's credentials

Status: open

With Kerberos, a cluster's `url` that is plain HTTP to another host, or a gateway that keeps `Authorization` back, three bugs remain. A bad post is [billed](bug-KN46-unstarted-statement-billed.md),
a flood from a user's own address [crowds out a first try](bug-J12-flood-crowds-out.md), and a [row filter](bug-KN36-trino-row-filter-misrouted.md) can have a first try denied.
The same holds for a post with no password, if the router does not know or cannot reach the gateway's backends. The second also holds for a flood that is faster than Trino can refuse it, and the third for a table that needs `X-Trino-Extra-Credential`, which the gateway keeps back.

**Found by** the model that fixed those, by reading its own change.

**Cause.** Trino takes a Kerberos ticket only once, and the router sends no secret in the clear. It must then admit a post on its word.

**What was weighed.** Refusing such posts would shut those estates out. The router could be the gateway's backend, and admit between Trino's answer to the post and the client's first poll. But the site must be chosen before that answer, and every page of results would cross the router.

**Expected failure.** `SiteWatchTest.aFloodFromTheSameAddressUnderEverNewNamesDoesNotCrowdOutANewUser`.
