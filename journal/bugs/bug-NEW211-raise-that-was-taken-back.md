# NEW211. A raise that was taken back gave the tenant's own guarantee to another

Status: fixed

One tenant's new guarantee waited for an earlier query to end. Another's was raised, and put back. The first tenant was then admitted to the second's cores. The site was not overbooked.

**Found by** a tester that was a model, on real processes. It is a hole in [AD3](bug-AD3-guarantee-given-away.md)'s fix.

**Cause.** The latest raises bear a site's overdraft, and the list of raises only grew.

**Fix.** Lowering or removing a guarantee takes that much off its latest raises (`GuaranteeRaise.after`).

**Test.** `RaisedGuaranteesTest.aRaiseThatWasTakenBackWaitsForNothing`, for all of a raise and for half of it.

**Run again.** The tester's script holds on real processes.
