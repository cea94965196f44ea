# A cell that returned decided its backlog under the old topology

Status: fixed

A cell that had been down during a change admitted work to a retired site, and refused a reopened one for good, though it had just heard of a later version.

Found by a tester that was a model, on real processes.

**Cause.** Gossip names the version at once, but brings it only a round trip later.

**Fix.** A leader that hears of a later version plans nothing until it has it, for at most 1 s (`Peers.behindUntil`). That comes out of a query's 1.5 s, so it is still decided within 2 s.

**Test.** `LateNewsTest.aCellThatHasHeardOfALaterTopologyDecidesByThat`.

**Run again.** The tester's script holds on real processes.

The wait is bounded, since a cell that hears and is not heard is never sent the version. **Cost.** At each change of topology, other cells' queries wait for one commit.
