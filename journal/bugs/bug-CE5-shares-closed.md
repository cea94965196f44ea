# An unrelated change of topology ended a quota's standing shares

Status: fixed

While a quota's owner was lost, a change of one link's price made the tenant's local queries `unreachable` for good.

Found by a tester that was a model, on real processes.

**Cause.** A cell that skipped a version took every capacity to have been lowered meanwhile, and only the lost owner could open a share again.

**Fix.** The topology records the version in which each resource was last lowered (`Ownership.loweredIn`).

**Test.** `FencesTest.aShareOutlastsVersionsThatItsCellMissedUnlessOneLoweredIt`, and the test after it.

**Run again.** Its script holds on real processes.

A version that was lost with its author may have raised the quota there. Its successor no longer counts as lowering it: no living cell ever had the higher figure.
