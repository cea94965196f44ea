# J9. Trino queries that were hidden from the router outlived their leases

Status: fixed

**Found by.** A reading of the code.

**How it showed.** Where Trino's rules hid one user's queries, the router took them for unstarted, cancelled their leases, and
could not kill them.

**Cause.** It learned of the hiding only when such a query ended.

**Fix.** Before it sends a user's statement to a cluster, the router posts a comment under that user's name. That always fails,
and Trino keeps the failure as the user's query, so trying to view and kill it tests both rights, with no right to impersonate.
The same test comes before any lease is released for a query's absence from the list.

**Test.** `SiteWatchTest.noStatementGoesToAClusterThatHidesItsUser` and `queriesThatBecomeHiddenKeepTheirLeasesUntilTheyEnd`.
`TrinoTrial.aClusterThatHidesAUsersQueriesGetsNoneOfThem`, where fra asks for a password.

**The first case again.** On the real gateway and Trino, with one user hidden at fra: the last release sent that user's statement
there, and now it goes to iad.

**Cost.** A failed query in each active user's name, at each cluster, at most every 10 s, and one for each post that is given up.

**What else was tried or weighed.** The earlier design gave up such a probe, in the belief that it needs the right to impersonate.
