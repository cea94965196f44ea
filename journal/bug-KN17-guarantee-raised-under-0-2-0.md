# KN17. A guarantee that was raised under 0.2.0 can take another's cores

Status: open

On 0.2.0, a tenant's guarantee is raised while earlier queries fill the site, and the cluster is upgraded before they end. That tenant can then be admitted to another's guaranteed cores.

**Found by** a model's reading of the journal, the manual and parts of the code.

**Cause.** 0.2.0 stored no raises in its checkpoints, so the raise counts as in full effect. It is the rest of [NEW212](bug-NEW212-new-cell-knows-no-raises.md).

**Right.** A raise never takes effect at another guarantee's cost. No fix was tried.

**Expected failure.** `testing/bugs/run --scripts KN17` shows it.
