# NEW2208. `history --from` leaves out the resizes of a query that began earlier

Status: open

Found by a tester that was a model, by reading.

A query begins before `--from`, and is resized within the range. The trace lacks those admissions and their bills, and the command does not say so.

**Cause.** `HistoryImport` follows a line only from its first admission.

No fix was tried. There is no expected failure yet, and `HistoryImportTest` asserts the omission.
