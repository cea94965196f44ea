# SU4. After `fence` and `cell move`, `configure` refused to drop the lost hosts

Status: fixed

A cell is lost and fenced, all that it owned is moved, and its site is retired. Without that site's hosts, `configure` exits with "has no hosts, but eu-replica-1 runs there". So their certificates stay trusted, and the lost machine's agent still gets queries admitted.
A made-up host in place of the lost one does revoke them.

**Found by** a model's reading. A tester that was a model then showed it on real processes.

**Cause.** A kit learns of a fence only by `--join` (`Seating`).

**Fix.** Where a replica would be left with no host, `configure` asks the kit's agents for the topology, and takes it up as it does a `--join`. A fenced cell's replicas are then dropped, and their certificates revoked.
If no agent answers, or the cell is not fenced, it refuses as before, and says what to do.

**Not chosen.** Inferring the fence from the missing hosts, or taking it from an option, would let one slip revoke a living cell.

**Test.** `KitTest.aLostCellsHostsAreDroppedAndRevokedOnlyOnceTheClusterSaysThatItIsFenced`. It fails with that message if the kit does not ask for fences.
