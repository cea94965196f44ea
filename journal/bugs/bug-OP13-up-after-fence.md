# A local cluster did not come up after a fence

Status: fixed

Found by a tester that was a model. `up` waited three minutes for the fenced replicas, and killed every node.

**Cause.** The folder knew of fences only from `cell add`.

**Fix.** `fence --dir` notes it in the folder. For a fence that was made another way, `up` asks another cell about a replica that is not ready, and stops it.

**Test.** `TenantsIT.upLeavesTheFencedCellStopped`. Its case was run again on real processes, and holds.
