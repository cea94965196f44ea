# MA5. With `tenant` set, a Spark server's users read a token for all tenants

Status: fixed

A model found it by reading, and a tester that was a model showed it on a real Thrift server, in both modes. The manual led there: one page said to use a `*` token, and another to set `tenant` too.

**Cause.** The guards took the setting as proof that the token is for that tenant alone.

**Fix.** `TokenScope` asks the cluster. The token must get 403 for another tenant's ID, and not for one of its own. The second question is needed since an administrator's token gets 403 for both.
Otherwise the server has all the guards of one without `tenant`. If the cluster does not answer, they hold, and a user's statement asks again, at most every 10 s.

**Cost.** An application with `tenant` and `tokenFile` makes two more requests as it starts, and waits 5 s if Tollgate is down. A Connect server then does not start.

| option that lost, by argument | why |
| --- | --- |
| Refuse to start with a wider token | An application without users has no need of the guards, and shadow mode must run while Tollgate is down. |
| Ask again when the token's file changes | Code that a user has already left on the server could read the new token, whatever is refused later. |

**Tests.** `SharedTokenTest`, and `testing/spark/run thrift`.
