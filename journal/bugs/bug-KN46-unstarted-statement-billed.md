# KN46. A Trino statement with a bad password stays on its user's budget

Status: fixed

A statement is posted with a bad password under another user's name, and is never repeated. Its lease is cancelled, but its bill stays on that user's budget.

**Found by** a model's reading of the journal, the manual and parts of the code.

**Cause.** The router has it admitted before Trino checks the password, and a cancellation gives no bill back. It is the rest of [Q9](bug-Q9-unusable-burst-challenge.md).

**Fix.** The gateway passes `Authorization` to the router, which posts a comment to Trino with it before it asks for admission. A post that every cluster refuses, for its password or for the name that it claims, goes on with no lease
and a session property that cannot run. Only the gateway's file knows whether an absent header was kept back, so it says `?credentials=passed`. Without that, all is as before.

**Test.** `SignInsTest`, `HttpCoordinatorTest.credentialsAreTakenOnlyIfTrinoTakesThemOverHttps`, and on real servers `TrinoTrial.aBadPasswordGetsTrinosChallengeAndNoAdmission`.

**The first case again.** With HTTPS and passwords at the real gateway and Trino, we posted a wrong password, none, a false Kerberos ticket, and eve's password under ann's name. Her budget stayed at 0.

**Cost.** The router sees passwords and tokens. A wrong one is tried once more at each cluster, which a directory may count towards a lockout. Operators must change two lines of `gateway.yaml`.
[NEW2381](bug-NEW2381-credentials-that-cannot-be-tried.md) later ended every admission of untried credentials. What is left is [NEW2383](bug-NEW2383-abandoned-post-billed.md).

**What went wrong.** We thought that `X-Forwarded-Proto: http` would make an HTTPS port act as a plain one. It does not, so in the trial a cluster that analysts reach with no password seemed to refuse them. The router then also tried the gateway's own way there, which NEW2381 found to be a guess.

**What else was weighed.** A refund: see NEW2383. To admit with no bill would be a guess, and to have Trino vouch for each user by a failure would fail everyone's first statement.
