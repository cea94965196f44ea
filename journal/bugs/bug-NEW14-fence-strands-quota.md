# A fenced cell's share of a quota waited for an unrelated long lease

Status: fixed

After a fence, half of a tenant's quota stayed stranded for a day, because another tenant had held one core on a day's lease.

Found by a tester that was a model, on real processes.

**Cause.** A fenced cell's standing shares came back only once all its pins had ended, on any resource.

**Fix.** Each share comes back but for the pins on that quota (`Loans.stillInUse`).

**Test.** `FencesTest.aFencedCellsLongLeaseStrandsOfAQuotaOnlyWhatItHolds`.

**Run again.** The tester's script holds on real processes. Its set-up now waits for 98 of the 100 cores to be lent, since the owner [keeps two](bug-L8-owner-has-no-share.md).
