# NEW212. A new cell gave one tenant's guarantee to another

Status: fixed

A new guarantee waited for an earlier query to end. Through a cell that `cell add` had just made, its tenant was admitted to the cores of a guarantee that had never changed. The site was not overbooked.

**Found by** a tester that was a model, on real processes. It is a hole in [AD3](bug-AD3-guarantee-given-away.md)'s fix.

**Cause.** Each ledger worked the order of raises out from the versions that it had applied. A new cell had applied none, and one that missed a version took two raises for one step.

**Fix.** From feature level 2 the topology lists the raises (`Ownership.raises`), and every cell goes by that. After them come those that a cell has seen and the topology does not list.

**Test.** `RaisedGuaranteesTest.aNewCellKnowsWhichGuaranteeWaits` and `soDoesOneThatMissedAVersion`.

**Run again.** The tester's scripts hold on real processes, for a new cell and for one that was down during two changes.

**Cost.** `GET /v1/topology` and the stored topology have one more optional field, of at most 4,096 pairs of numbers. A raise from before the upgrade was finished is not in it, so a new cell takes that one to be in full effect.
