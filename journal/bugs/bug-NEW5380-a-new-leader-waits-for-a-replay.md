# NEW5380. A new leader waits for its only follower to apply its log

Status: open

**Found by** a model, by reading, while it fixed [BK5](bug-BK5-a-replica-is-ready-and-elected-before.md). The test below shows it on real replicas in one process.

**How it shows.** A cell of three loses its leader while a follower is replaying its log, or lags far behind. The other follower is elected at once, but decides nothing until the first has applied its whole log.
That is some 10 s for 250,000 admissions on a slow machine, and short leases are lost. The follower's `/health` is 503 meanwhile, so a rolling restart does not cause it. It takes a fault during one, or an overloaded follower.

**Cause.** A new leader answers only once [a majority has its ledger](../replicas-compare-ledgers.md), and a ledger can be compared only once it has applied every earlier term.

**Why it is not fixed.** The leader could go by its last match with the old leader, or by a match with the follower at an earlier entry. Both leave the last entries unchecked, so a ledger that had parted there would overwrite answers that clients have had. That is a weaker promise.
A cell of five does not have the bug unless two of its replicas are behind.

**Test.** `UnappliedLogTest.aNewLeaderDecidesThoughItsOnlyFollowerIsBehind`.
