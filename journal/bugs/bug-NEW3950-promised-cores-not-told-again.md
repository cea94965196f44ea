# NEW3950. What is promised of a site is not told again when only its capacity changes

Status: fixed

**Found by** simulation seed 14211492 at db2e5b9b, as a violation of `GossipAddsUp`. The checker was right. Unrelated changes later hid it from that seed.

**Cause.** An owner tells what it has promised of a site as the capacity, less what is not promised. The second figure has a dead band, and only a change of that figure or of the use marked the line. A site's healthy cores went from 6 back to 8 soon after they had fallen. What was not promised stayed at 6 within its band, so the line was not worked out again.

**Harm.** None was seen: the stale figure, 0, happened to be the exact one. It could have been too low, had the owner lent or booked some of the returned cores just then. It lasted until the band closed, within three seconds of the last change.
A borrower reads the figure only while it takes the site to have lost workers, to decide whether its idle loan may take new work. So it might briefly have used a loan while all loans together exceeded the live workers.
The ledger does not read it, so the configured capacity could not be exceeded.

**Fix.** `Offers.weigh` marks a line for every borrower when its capacity has changed, for any reason and any kind of resource. The other inputs of an offer's line were read through, and each has its mark.

**Test.** `SparseGossipTest.whatIsPromisedOfASiteIsToldAgainWhenItsLastWorkersComeBack` fails without the fix. The seed passes at db2e5b9b with the fix alone, with the same history up to where it failed.
