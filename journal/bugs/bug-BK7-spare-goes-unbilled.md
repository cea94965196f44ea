# BK7. With 40,000 queries on spare, a healthy cell bills less than it granted

Status: fixed

An agent dropped up to 75,826 notes, and 9,212 queries were billed for under 90% of their spare. Found by a tester that was a model, on real processes.

**Cause.** `NoteQueue` dropped what was past 20,000 notes for a cell, and queries that start together are due together.

**Fix.** A query's queued grants are added up, and the queue holds 500,000 queries, where an agent keeps 200,000 claims. A node that stops waits for its notes for as long as they are being heard, up to 15 s.

**Cost.** More memory while a cell is away.

**The script that found it** could not reach a verdict on four cores: holders had 130,000 of the 400,000 core-seconds that it needs. That was the product's slowness in [repeating claims](../running-shares.md#repeating-claims). It now passes there, with no query short and no note dropped.

**Test.** `NotesTest.noGrantIsLostWhileManyQueriesWaitForACell`.
