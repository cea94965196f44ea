# NEW2208. `history --from` leaves out the resizes of a query that began earlier

Status: fixed

Found by a tester that was a model, by reading.

A query begins before `--from`, and is resized within the range. The trace lacks those admissions and their bills, and the command does not say so.

**Cause.** `HistoryImport` follows a line only from its first admission.

**Fix.** The first such resize starts a line of its own, with its cores, and with the share of its data for which it was billed.

**Not chosen.** With all its data, a replay would bill again what was paid before the range.

**Test.** `HistoryImportTest.theResizeOfAnEarlierQueryHasItsCoresAndTheDataThatItWasBilledFor`. Another test there had asserted the omission.
