# NEW3262. A post that the Trino router turns away can begin a transaction

Status: fixed

A post goes on with no lease if the router cannot sign in as its sender, or finds no user. If Trino let it in all the same, `START TRANSACTION` ran. It read no table.

**Found by** the trial of [NEW2381](bug-NEW2381-credentials-that-cannot-be-tried.md), on Trino 476.

**Cause.** We thought that a session property with a name of three parts is a malformed header. Trino splits the name at its last dot, and checks no property when a transaction starts.

**Fix.** Such a post also names an unknown resource in `X-Trino-Resource-Estimate`. Trino checks its credentials, and then answers HTTP 400 with that name, before there is a query.

**Test.** `TrinoSignInTrial.aPostThatOnlyThePlainPortWouldTakeDoesNotRunAndItsAnalystReadsWhy`. We also expected such a post to abort an open transaction. It did not, and `aTransactionOutlivesAPostThatIsTurnedAway` keeps it so.
