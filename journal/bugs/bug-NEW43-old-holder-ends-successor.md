# NEW43. An earlier holder's waiting replacement ended a resumed lease

Status: fixed

Found by a tester that was a model, on real processes.

A holder waited in `replace` for room, and another process resumed its query. When room came, the replacement was admitted, and the new holder lost its lease.

**Cause.** A query with `replaces` did not say which holder asked, so it was admitted whoever held the old one by then.

**Fix.** The ledger admits the replacement of a resumed lease only if it bears the last holder's name, and once no earlier holder can be running. Any other is `not_held`. Both clients give that name, and take `not_held` for the loss of their lease. At first they did not, and the earlier holder then cancelled its successor's query as it left its block.

Reading for the same mistake found its mirror. Whoever resumed a *replacement* waited only for that lease's holder, and its renewals counted as that holder's having heard. A holder that was cut off could then still run the replaced query, on room that had been freed. A resume now waits for the whole line, and frees nothing until then.

**Test.** `ResumeTest.onlyTheLastHolderReplacesAResumedLease` and `whoeverResumesAReplacementWaitsForTheHolderOfWhatItReplaced`; `UnheardReplacementTest.aReplacementThatWaitedWhileItsQueryWasResumedIsRefused`; one test in each client.

**Run again.** The tester's script holds on real processes.

**Weighed.** Withdrawing the replacement in the clients misses a holder that is cut off. Refusing only what was submitted before the resume misses a submit that arrives late, or is repeated to a new leader.
