# Q8. A mapped Trino user escaped its quota

Status: fixed

**Found by.** A tester that was a model.

**How it showed.** Trino ran the login `ann@example.com` as `ann`, and Tollgate admitted it for `ann@example.com`.

**Cause.** Nothing tied the name that the gateway read to the user that Trino ran.

**Fix.** The router sets Trino's user header to the tenant, so Trino runs the statement as that user or refuses it. `user_mapping`
repeats Trino's rules. A post with no user cannot run. A listed query of another user than its tenant is killed.

**Test.** `RouterTest.trinoIsHeldToTheTenantThatWasAdmitted`, `aPostWithNoUserIsNotChargedAndCannotRun` and
`SiteWatchTest.aQueryThatRunsAsAnotherUserIsKilled`.

**The first case again.** Its script holds on real processes: with no `user_mapping`, Trino refuses the login. With it, by hand,
the statement runs, and its tenant is `ann`.

**Cost.** Mapped logins are refused until `user_mapping` is set. Clients whose credentials the gateway cannot read must send a
user name.

**What else was tried or weighed.** Learning the mapping from finished queries would let each login's first statements escape.
