# NEW2101. An agent counted its workers' cores by a stale topology

Status: fixed

Found by a tester that was a model, on real processes. A site was founded with 200 cores, lowered to 100, and lost one of two workers. After its agent's restart, a query of 100 cores was admitted to the 50 that were left.

**Cause.** The agent turned live workers into cores by its own topology, which is the founding one after each start, and otherwise up to 5 s old.

**Fix.** The agent says which workers are lost. The leader works out the cores, and does so again when the site's size changes.

**Test.** `LeaderTest.liveWorkersCountByTheLeadersTopologyAndNotTheAgents`.

**Cost.** An optional field in an echo. Until both ends are upgraded, the agent's figure counts.
