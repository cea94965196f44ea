# NEW2323. A leader that doubts itself keeps a query for ever

Status: fixed

A model found it by reading the code, and showed it in the simulation only. With most sites 4 s away, a query that may not wait had no answer after a minute. It could be admitted long after its caller had left.

**Cause.** A leader that is slow, or hears mostly late echoes, does not record `unreachable`, and plans again. Nothing bounded that.

**Fix.** After 40 such turns, which take at least 20 s, the query gets 429 and is forgotten. It is still not rejected, since the leader cannot tell a slow network from its own backlog.

**Tests.** `LateInputsTest.aLeaderThatStaysSlowDoesNotKeepAQueryForEver`, and `FalseRefusalsTest.aQueryIsNotKeptForEverByALeaderThatCannotTellWhoseSilenceItIs`.
