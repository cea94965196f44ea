# Waiters that hung up are admitted

Status: open

A waiting query whose caller has died is still admitted, and holds its room and its bill until its lease runs out, while live queries wait.

**Found by** a tester that was a model.

**Cause.** A place in the line lasts for `max_wait_s`, whether or not anyone still asks.

**Tried.** Only argued. A query could lose its place once nobody has asked about it for some seconds. That changes what a program may do after a 202, and there was no time to try it under faults. Both clients and `run` now withdraw their query when they are stopped in good order.

**Expected failure.** `GhostWaitersTest`.
