# NEW2206. One tenant's waiting or bulky replacements took all of a cell's memory

Status: fixed

Found by a tester that was a model, on real processes. A tenant had 15,000 leases and 10,000 waiting replacements. One that held nothing then got 429. 0.4.0 does the same.

**Cause.** So that a full tenant can still resize, a replacement was judged only by the leases that its tenant had already replaced.

**Fix.** All that the tenant holds must also stay under 128 times what it leaves free.

**Test.** `ReplacementLimitsTest.waitingReplacementsLeaveSomeMemoryForANewcomer`.

**Run again.** The first case holds on real processes.
