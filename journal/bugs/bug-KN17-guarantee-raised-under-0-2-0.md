# KN17. A guarantee that was raised under 0.2.0 can take another's cores

Status: fixed

On 0.2.0, a tenant's guarantee is raised while earlier queries fill the site, and the cluster is upgraded before they end. That tenant can then be admitted to another's guaranteed cores.

**Found by** a model's reading of the journal, the manual and parts of the code.

**Cause.** 0.2.0 stored no raises in its checkpoints, so the raise counts as in full effect. It is the rest of [NEW212](bug-NEW212-new-cell-knows-no-raises.md).

**Fix.** A replica that opens a checkpoint from below feature level 2, with guarantees, works the raises out from the versions in its history (`RecoveredRaises`). The version that raises the level then lists them for every cell.
It takes effect on data that comes straight from 0.2.0. A cluster that ran 0.3.0 or 0.4.0 in between has had the raise in full effect since then.

**Test.** `StateOfLevelOneTest.theRaisesThatACheckpointLacksAreRecoveredInTheirOrder`.

**Run again.** Its script holds on real processes, from a build of 0.2.0: the first tenant is admitted, and the second is not.

**Cost.** That start reads the history up to the last change of topology.
