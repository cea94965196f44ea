# NEW2204. The lead could be handed to a replica that had just lost most of the others

Status: fixed

Found by `FiveReplicasTest.theLeadIsNotHandedToAPreferredReplicaThatCannotWin`, which failed once on a busy machine. The cell had gone through two more terms.

**Cause,** by reading, since the replicas' logs were not kept. A replica said that it could win by its latest polls, which are up to 5 s old. A leader that is cut off and deposed may hear its successor before it has polled anyone.
It then counts answers from before the cut, is handed the lead, and loses the election.

**Fix.** `Reach` counts only answers from the present term, and polls everyone when the term changes.

**Test.** `ReachTest`. The test that failed is unchanged.
