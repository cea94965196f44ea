# W1. Gossip that reached the wrong cell overbooked a site, or stopped a sound cell for good

Status: fixed

One machine was off while `configure` gave a freed host and port to another cell's replica. It booted on its old files, took its cell's lead back, and sent one cell's
gossip to another. That cell held the other's position against its own log, and logged `WentBack`, which nothing cleared. If the position was too old to check, it took
a return of the other's loan for its own, and admitted 160 of 100 cores.

**Found by** a tester that was a model, on real processes.

**Cause.** Gossip named its sender and not its receiver, and TLS checks only the host.

**Fix.** [Every message names its recipient](../addressed-messages.md). A cell that was stopped by gossip without an address serves again once the others vouch for its log.

**Not undone.** A loan's counter that stray gossip has already raised stayed raised, until [NEW2341](bug-NEW2341-made-up-return-outlasts-the-upgrade.md). And until the feature level has risen, a node of
release 0.3.0 can still send such gossip.

**Tests.** `StrayMessagesTest`, `AddressingTest`, `StoppedCellTest`, and `PlantedBugsTest.aNodeThatTakesMessagesForOthers`.
