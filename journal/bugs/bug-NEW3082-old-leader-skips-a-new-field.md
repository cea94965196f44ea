# NEW3082. A leader of 0.5.0 admitted a preemptible query as a firm one

Status: fixed

Found by a model, on real processes of both releases, before it was released. An upgraded agent took `preemptible: true`, and the leader, which still ran 0.5.0, reserved the query's cores.

**Cause.** Only the leader compared a query's fields with the feature level. An old leader skips fields that it does not know, so it decided another query than was sent. The same held for `can_slow`, and for a new cell's `restores` and its topology's new limits.

**Fix.** The node that takes the request refuses such a field itself. It reads the level again first, and answers 503 if it cannot. `PUT /v1/topology` was checked at the node already.

**Test.** `TopologyTest.aFieldThatAnOldLeaderWouldSkipReachesNoLeaderUntilTheLevelHasRisen`, and `aNewCellComesWithNoLimitThatAnOldLeaderWouldSkip`.
