# DV3. A stopped caller's withdrawal ended the lease of another caller that was running

Status: fixed

Found by a tester that was a model. B's submit was lost, and B was stopped. It read 404, and cancelled under its own name. Meanwhile A had been admitted under that ID. A's cores went to another tenant while it ran.

**Cause.** The ledger compared names only on a lease that had been resumed. The clients made up for that with a read before the cancellation, which is a race.

**Fix.** From `Capability.KNOWN_HOLDERS` on, a named ending of such a lease acts only under the name in its label. `no name`, which the Java client gives for a lease that it shares, still passes.

**Cost.** A program that ends its query under a name which it did not put in the label now leaves the lease to expire.

**Test.** `SupersededPromisesTest`, in the rows about strangers.
