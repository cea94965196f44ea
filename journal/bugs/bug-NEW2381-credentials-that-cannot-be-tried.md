# NEW2381. The Trino router admits posts whose credentials it cannot try

Status: fixed

A bad post was admitted, and so [billed](bug-KN46-unstarted-statement-billed.md) to the user that it named, wherever the router could not try its credentials.

**Found by** the model that fixed KN46, by reading its own change. The last three rows were found while curing it, and two of them were then shown on real servers.

**Cause.** The router admitted a post unless every cluster was known to refuse it. Each thing that it did not know counted as a yes.

**Fix.** It admits a post only at the clusters that are known to take it. It asks each once, as if by HTTPS.

| The router guessed | Now |
| --- | --- |
| A Kerberos ticket is good. | The post is tried without it. If no cluster takes that, it is refused with the remedy. |
| Any post is good at a plain HTTP `url` on another host. | Its name is tried there, which only a cluster with no authentication takes. Otherwise it is refused with the remedy. |
| Any post is good if the gateway keeps `Authorization` back. | Likewise. |
| A post with no password is good if the gateway's backends are unknown or out of reach. | The backends are never asked. |
| A user whom Trino once let in through the gateway is always good. | Nothing is remembered. She reads the remedy in Trino's error. |
| A name that the plain port takes is good. But if the post came by HTTPS, Trino asked it for a password. | The plain port is asked only with `X-Forwarded-Proto: https`, and must show that it heeded that. |
| What one cluster takes, all take. | The statement is placed only among those that took it. |
| Any error but "Access Denied" shows that Trino let the probe in. | Only the parser's error does. |

The router's main sources went from 4,836 lines to 4,772.

**Test.** `SignInsTest` and `HttpCoordinatorTest`. On real servers, `TrinoSignInTrial`: before the fix, a post with no password was admitted and then got HTTP 401, and another was sent to the one cluster that refused it. Its Kerberos ticket is a false one, at a cluster with passwords.
The expected failure, `SiteWatchTest.aFloodFromTheSameAddressUnderEverNewNamesDoesNotCrowdOutANewUser`, is an ordinary test. Its fake clusters now require a sign-in, since they took any post before.

**Cost.** Kerberos is shut out. So are analysts whom a cluster with authentication knows only by the gateway's certificate, or by name over plain HTTP. Each cluster now gets a user's probe every 10 s, where only the first did.

**What else was weighed.**

- To refuse a plain HTTP `url` on another host when the router starts. That is how a cluster with no authentication is usually reached, and `router.yaml` does not say whether a cluster has any. A `password_file` does, and with plain HTTP it was already refused.
- To keep analysts who come by name over plain HTTP, and go by the scheme of the gateway's `url`. A gateway may serve both, or stand behind a load balancer that ends TLS, and its call to the router does not say which way a post came.
- To quote at the post, and admit when the plugin reports a signed-in start. That would keep Kerberos, but every cluster would need the plugin. Not built.
- To be the gateway's backend, and admit between Trino's answer to the post and the client's first poll. The site must be chosen before that answer, and every page of results would cross the router.

**What is left** is [NEW3260](bug-NEW3260-flood-outruns-trinos-checks.md) and [NEW3261](bug-NEW3261-filter-behind-an-extra-credential.md), which were once part of this bug.
