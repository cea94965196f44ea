# FL9. Cluster tests expected exact admissions from short waits, exact terms, and no midnight

Status: fixed

Found by a model, by reading (also as FL11 to FL13). None had been seen to fail.

| cause | fix |
| --- | --- |
| `TenantsIT`, `WorkersIT` and `StoredClustersIT` expected admissions of queries that could wait 0 to 3 s. A late probe or loan rightly refuses those. | Queries that must be admitted may wait long, and the counts are as exact as before. `PromptAdmissionsTest` asks for the short waits in virtual time. |
| A budget renewed if midnight, or a month's end, fell within the browser's test, `TenantsIT` or the upgrade check. | Each waits until the period's end is out of reach. |
| Spark's trials have leases of 10 s, and ran beside other clusters. | They run alone: [FL6](bug-FL6-ci-overbooks-its-machine.md). |
| `SlowVotesTest` demands exactly one term, and a stall might start another. | Unchanged. Its replicas share one JVM, and `ElectionTimer` discounts the silence during a stall of its own process. |

Another model checked these changes, and found that I had repeated too few of the short waits in virtual time. The rest were added. A reopened cluster's queries may wait 3 s, where they had none.

**Not chosen.** Counting only the successor's elections in `SlowVotesTest`. That would pass a hand-back in which a third replica led in between.
