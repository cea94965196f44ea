# A tenant's token reached other IDs through replaces

Status: fixed

Found by a tester that was a model. A tenant ended a gateway's query by replacing it, and a quote told which of another tenant's IDs exist.

**Cause.** `Caller.claim` checked only the new ID.

**Fix.** It checks `replaces` too, for submits, batches and quotes. No other field names an ID.

**Test.** `SecurityTest.aTenantReachesOnlyItsOwnIds`. Its case was run again on real processes, and holds.
