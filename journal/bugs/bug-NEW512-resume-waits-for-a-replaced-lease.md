# NEW512: A resume can wait out a replaced lease that its holder has ended

Status: fixed

Found by a tester that was a model. A holds a query with a lease of an hour, and replaces it by one with a lease of 10 s. B resumes the replacement before A has completed the old ID.
A then ends both under its own name. B still waited for an hour, and the room stayed reserved and idle. Nothing was overbooked.

**Cause.** `LeaseManager.resumedBy` copied the replaced leases' deadlines into the resumption, and ending one of them did not lower that copy.

**Fix.** A resumption keeps the wait for its own lease's holders apart. Whenever a holder ends a query of the line, the whole wait is worked out again from the replaced leases that are still kept.

**Test.** The ledger's `SupersededPromisesTest`.
