# A lease within a standing share was lost because of another quota

Status: fixed

A lease of 1 core and 6 Gbit/s expired when the core quota's owner was lost, since it did not fit the share of the bandwidth quota, whose owner was up.

Found by a tester that was a model, on real processes.

**Cause.** One flag said whether all of a lease's quotas rested on their shares.

**Fix.** A lease rests on each share that it fits (`StandingShares.tryToRest`).

**Test.** `FencesTest.aLeaseRestsOnOneShareThoughItIsTooLargeForAnother`.

**Run again.** Its script holds on real processes.
