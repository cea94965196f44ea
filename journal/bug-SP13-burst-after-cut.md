# A relay bursts after a cut

Status: open

When a cut link heals, a query's reads can briefly run far above their reserved rate, by a few megabytes.

**Found by** a tester that was a model.

**Cause.** A sender paces its writes into the socket's buffers, which fill during the cut and empty at the link's speed.

**Tried.** Only argued. A small send buffer bounds one connection and not their sum, and slows long links. The receiver must give the sender credit, which is a new protocol between relays.

**Expected failure.** `BurstsTest`.
