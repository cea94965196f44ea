# NEW88. Both clients cancelled their own running query after a repeated `replace`

Status: fixed

Found by a tester that was a model, on real processes. A resumed holder's `replace` got no answer, and its repeat was admitted. One patience later the client cancelled that query.
`may_run` stayed true until the next renewal, while another query got the whole site.

**Cause.** A client withdraws a failed submit unless it is repeated, and noticed a repeat only while it chose a holder's name. A resumed holder already has one.

**Fix.** Any call under the failed call's name counts as its repeat. So does Java's `resumeShared`, which had the same fault.

**Tests.** `HolderTest.aResumedHoldersRepeatedReplacementIsNotWithdrawn`, the test after it, and `test_a_resumed_holders_repeated_replacement_is_not_withdrawn`. Each failed without the fix.

**The first case again.** It holds on real processes, for both clients.
