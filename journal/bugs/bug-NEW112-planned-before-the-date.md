# NEW112. A replacement that was retried through an outage moved its data unbilled

Status: fixed

Found by a tester that was a model, on real processes. It is the rest of [NEW57](bug-NEW57-outage-leaves-data-unbilled.md).

**Cause.** A new leader logged nothing until the sites had settled the date, but it planned meanwhile, by the log's old date. The ledger held the credit only against the whole of the old bill.

**Fix.** Planning waits for the date too. The ledger refuses more credit than was unspent 5 s before the record, and the query is then planned again.

**Test.** `ResizeTest.notEvenIfItsReplacementComesBeforeTheNewLeaderKnowsTheDate`.

**Run again.** The tester's script holds on real processes, in three turns of three.

**Cost.** After an outage of over 20 s, the first admission comes one probe later.
