# NEW2021. A restored cell that only believed itself alone left agents on its dead topology

Status: fixed

A cell is restored, with the override, from a backup of before `cell add`, while the added cell is silent. Once that one is back, the restored cell rightly stops, and is fenced.
Agents went on showing its topology, and answered 503 to renewals of the other cell's sound leases.

**Found by** a tester that was a model, on real processes. On 0.4.0 one of two agents stuck. Since the fix of [SU1](bug-SU1-restore-reuses-versions.md), both did.

**Cause.** `KnownConfig.adopt` took a configuration with fewer cells, and then never asked the others again.

**Fix.** A node goes on listening for every cell that it has heard of. If one answers that its configuration lacks, it takes that cell's, whatever the version. It takes a configuration with fewer cells only once those are silent or fenced.

**Not chosen.** Never taking fewer cells would strand the agents of a cluster whose added cell is really gone.

**Tests.** `TopologyTest.aCellThatARestoredOneHasForgottenIsFollowedAgainOnceItAnswers`, and `...IsGivenUpOnceItIsSilent`.

**Cost.** An agent can take 10 s to notice that the forgotten cell is back.

**What it left.** Relays kept the dead topology's link rates: [NEW2242](bug-NEW2242-relays-keep-a-dead-topology.md).
