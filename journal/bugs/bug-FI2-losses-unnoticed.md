# FI2. In `replay --lose`, queries at a crashed site ended on time

Status: fixed

**Found by.** A tester, which is a model.

**How it showed.** Twenty queries ran at a site that crashed. With floors, with long leases, or with their clients at that site, none was counted as stopped.

**Cause.** A query stopped only when its living client heard of the loss at a renewal.

**Fix.** A loss stops at once every running query whose client's site, or any of whose sites or links, it takes.

**Test.** `LossTimelinessTest.aQueryAtACrashedSiteIsStoppedWhetherOrNotARenewalShowsIt`.

**Cost.** `stopped` is higher than in earlier replays, since it counts queries whose clients died, and short ones that used to end before a renewal.
