# NEW231. A shrink just after its owner's loss gives up its long promise

Status: open

A query with `lease_s` 600 runs at another cell's site, and that cell is lost. Within 5 s the query shrinks. The replacement is admitted with about 85 s left, not 590, and expires though it is renewed.
Its holder is told the shorter time truly, and nothing is overbooked. The same shrink 8 s after the loss keeps the promise.

**Found by** a tester that was a model, on real processes.

**Cause,** by reading. `Takeovers.plan` prefers the ordinary plan, which succeeds until the owner is found silent. `Ledger.grant` passes the old pin on only to an admission that is logged as a shrink, and the lost owner can grant no new one.

**No fix was tried,** for lack of time. A replacement whose borrowed claims lie within the old ones could inherit the pin, whichever plan made it. That changes how the log is applied, so it needs a new field or feature level.

**Expected failure.** `CosignersTest.aShrinkJustAfterItsOwnerIsLostKeepsItsPromise`.
