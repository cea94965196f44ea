# A quote differed from the decision beside held room

Status: fixed

With room held for a large waiter, a valuable query's quote was `no_capacity`, and the query was admitted. TO9 is the same fault.

Found by a tester that was a model, on real processes.

**Cause.** Held room gave way only to a real query.

**Fix.** Both are planned on the held room that they may take (`Holds.lentTo`).

**Test.** `WaitingTest.aQuoteBesideHeldRoomIsWhatTheQueryWouldGet`.

**Run again.** Its script holds on real processes.
