# A node answered from the topology that it started with

Status: fixed

Found by a tester that was a model. An agent showed a moved site as empty and fresh, and refused queries that its tenant's new default let wait.

**Cause.** A node learned the topology only when something made it sync.

**Fix.** Every answer of a leader, and its hint every 10 s, says which version and how many fences it goes by. A node that is behind syncs at once (`KnownConfig`), and the capacity view waits for that. A node with 200 unanswered calls asks four times a second, and forgets its backlog when tenants' rules change.

**Test.** `TopologyTest.aNodeLearnsOfAChangeFromAnyAnswer`. Its 2 cases were run again on real processes, and hold.

Leaders of the release before send no such hint, so the fault remains until they are upgraded.
