# `lease.down` missed a retired site or a removed link

Status: fixed

A site was retired under a running query and then died, and the holder was never told. AD18 is the same fault.

Found by a tester that was a model, on real processes.

**Cause.** Probes stopped as soon as a site or link left service.

**Fix.** They go on while the cell has anything reserved there (`ProofOfLife.isInUse`).

**Test.** `SiteHealthTest.aHolderHearsThatItsRetiredSiteIsDown`, and the test after it.

**Run again.** Its script holds on real processes.
