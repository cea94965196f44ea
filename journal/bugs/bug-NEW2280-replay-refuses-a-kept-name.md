# NEW2280. `replay` refuses a topology that a cluster still runs

Status: fixed

A cluster keeps a limit for a tenant called `finance.*` across its upgrade. `replay`, `what-if`, `advise`, `bound` and `import` refuse its topology.

**Found by** a model.

**Cause.** The fix of [W20](bug-W20-limit-for-a-pattern.md) refuses such a name when a cluster is founded, and the offline tools founded one.

**Fix.** They now use `ClusterConfig.likeRunning`, and treat the name as the cluster does: it matches only itself. A real founding or change still refuses it.

**Test.** `TrueFiguresTest.aLimitThatAClusterKeptThoughItLooksLikeAPatternIsReplayed`.
