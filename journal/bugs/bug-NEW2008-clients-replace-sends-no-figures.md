# NEW2008. With the clients' `replace`, a replaced query's figures are still dropped

Status: fixed

Found by a tester that was a model, after the fix of [LE5](bug-LE5-replaced-actual-dropped.md). In Java, the old reservation was completed with 900 GB and the new one with 100. The history had 100.

**Cause.** Both clients complete the old ID, with no figures, as soon as the replacement is admitted. Only that first completion can write a report.

**Fix.** The ledger remembers a replaced query that was completed with no figures, and takes one report for it from the same holder. Java's `complete(actual)` on a replaced reservation now sends that.
Python had no such loss: a block has one reservation and one `actual`, which is sent when the block ends. To send it at `replace` too would count a running total twice. The manual now says which it is.

**Cost.** At level 4, a snapshot holds up to 16,384 digests of such completions. Figures that come after that many later ones are dropped.

**Test.** `SupersededPromisesTest.figuresThatFollowTheClientsOwnCompletionOfAReplacedQueryAreKept`, and `HolderTest.aReplacedReservationStillSendsItsFigures`.
