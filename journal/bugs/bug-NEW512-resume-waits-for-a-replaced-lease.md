# NEW512. A resume waited out a replaced lease that its holder had ended

Status: fixed

Found by a tester that was a model. A held a query with a lease of an hour, and replaced it by one with a lease of 10 s. B resumed the replacement before A had completed the old ID.
A then ended both under its own name. B still waited for an hour, and the room stayed reserved and idle. Nothing was overbooked.

**Cause.** `LeaseManager.resumedBy` copied the replaced leases' deadlines into the resumption, and ending one of them did not lower that copy.

**Fix.** From `Capability.KNOWN_HOLDERS` on, a resumption keeps the promises to earlier holders apart. The wait is worked out again from them, and from the replaced leases that are still kept, at each ending.

**Test.** `SupersededPromisesTest`, in the rows in which a replaced query is given up.

**Cost in formats.** From level 4, each resumed lease stores one more time.
