# NEW52. A holder that had not heard of a resume ended its successor's query

Status: fixed

Found by a tester that was a model, on real processes. Its report was lost, so the case was made again from a note of one line. Two later testers, also models, found it again. In one's case a holder that had been cut off repeated its cancellation after the cut healed, while its successor was already running.

One process held a query, and another resumed it. The first was stopped before its next renewal, and cancelled the query on its way out. The successor, which was waiting for the first one's promise to run out, was left with a cancelled query. If the first one's work ended instead, it completed the query and reported no loss.

**Cause.** `complete` and `cancel` did not say who asked. The clients read the record first only once their promise had run out, and no reading could close the gap to the ending.

**Fix.** Both take a `holder`, and the ledger ends nothing that another has resumed. Every reservation of both clients gives its name, and so `run` and Spark do. A shared one gives a name that nobody can resume under. A completion that is passed over counts as the loss of the lease. The single calls by ID give no name, and end the lease whoever holds it.

A node of the last release refuses the field with 400, and the clients then ask again without it. That is safe, since `resume` needs level 2. The first draft knew only how `complete` and a batch refuse it. A lone `cancel` says that it "takes no body", and would have left the lease to expire.

**Test.** Two cases of `test_holders_life.py`, each for Java, Python and `run` on real processes. All six failed before the fix. `HolderTest` and `test_leases.py` have the older node.

**Run again.** Both later testers' scripts hold. Python and `run`, of both releases, completed and cancelled at five stages of a rolling upgrade from 00a83f6, on real processes.

**Cost.** An ending carries the name in its request and its log record. At a node of the last release it takes two requests. A client of the last release still ends its successor's query.

**Left as it is.** While a query waits for room, a `resume` has answered 202 and taken nothing over, so the submitter can still withdraw it. Nobody has run it then, and the resumer is told so.
