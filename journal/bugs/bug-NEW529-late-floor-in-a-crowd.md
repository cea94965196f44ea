# NEW529. A query that was too late for a floor got one if it came in a crowd

Status: fixed

Found by a tester that was a model, on real processes. Retries with 5 s left for 10 s of work got a floor of 0 in batches of 10, and a full reservation in batches of 100.

**Cause.** A crowd is planned in drafts, and only the planner of single queries checked the time.

**Fix.** Both ask `Attempt.isTooLateForAFloor`. `DraftsTest.aQueryThatIsTooLateForAFloorIsDraftedNone` failed before.
