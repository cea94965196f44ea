# NEW212. A new cell gave one tenant's guarantee to another

Status: fixed

A new guarantee waited for an earlier query to end. Through a cell that `cell add` had just made, its tenant was admitted to the cores of a guarantee that had never changed. The site was not overbooked.

**Found by** a tester that was a model, on real processes. It is a hole in [AD3](bug-AD3-guarantee-given-away.md)'s fix.

**Cause.** Each ledger worked the order of raises out from the versions that it had applied. A new cell had applied none, and one that missed a version took two raises for one step.

**Fix.** From feature level 2 the topology lists the raises (`Ownership.raises`), and every cell goes by that. After them come those that a cell has seen and the topology does not list.

**Test.** `RaisedGuaranteesTest.aNewCellKnowsWhichGuaranteeWaits` and `soDoesOneThatMissedAVersion`.

**Run again.** The tester's scripts hold on real processes, for a new cell and for one that was down during two changes.

**Cost.** `GET /v1/topology` and the stored topology have one more optional field, of at most 4,096 pairs of numbers.

**The rest.** A raise from before level 2 was in no version, so a new cell took it to be in full effect, and gave the same guarantee away. Now the cell that makes a version lists all the raises that its own ledger has seen.
That includes the version that raises the feature level, and the one that adds the cell. The author is the oldest cell that is not fenced, so it has been there for every raise that another has.
`RaisedGuaranteesTest.aNewCellKnowsOfARaiseFromBeforeTheTopologyListedThem` failed before this, and `AmendmentTest` covers the rise of the level. It was not run on real processes.

**What no cell can know,** by reading. Release 0.2.0 stored no raises in its checkpoints. A raise that it made is in full effect for old and new cells alike, as it was under that release.
