# NEW512: A resume can wait out a replaced lease that its holder has ended

Status: open

Found by a tester that was a model. A holds a query with a lease of an hour, and replaces it by one with a lease of 10 s. B resumes the replacement before A has completed the old ID.
A then ends both under its own name. B still waits for an hour, and the room stays reserved and idle. Nothing is overbooked.

**Cause.** `LeaseManager.resumedBy` copies the replaced leases' deadlines into the resumption, and ending one of them does not lower that copy.

**Cure, not tried.** Work the wait out from the replaced leases that are still kept, in place of storing it.

**Test.** The expected failure in the ledger's `SupersededPromisesTest`.
